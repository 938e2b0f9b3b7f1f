# B1303: `node INVITATION` waits for ever on a rebuilt machine

State: fixed

- **Found by:** a model, as a tester, by reading.
- **How it showed:** With the key file and the election folder put back, the command that should restart the node waited for a coordinator that had ended. So would a party that was killed as its joining ended.
- **Cause:** Only the note `election.joined` showed that it had joined.
- **Fix:** With no note, it runs the folder's signed election if that lists its keys and the coordinator does not answer, and says so. A note of another invitation still makes it wait, since the folder may be a rehearsal's.
- **Test:** `NodeCommandTest.theSameCommandRunsOnARebuiltMachine`.
- **Cost:** Up to 5 s at each such start.
