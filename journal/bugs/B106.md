# B106: The help desk reports a rehearsal's board as the real one

State: fixed

- **Found by:** a model, as the tester of the clients.
- **How it showed:** The replicas still ran a rehearsal with the same keys and addresses. `roll waiting` left out members who had voted in it, and `roll replace` refused them.
- **Cause:** `/credentials` is unsigned, and names no election.
- **Fix:** The help desk first needs a quorum's certified heads, which do. Any other replicas are then at most f.
- **Test:** `OneCodeEachTest.theBoardOfARehearsalWithTheSameKeysIsNotBelieved` exited with 0 before.
- **Cost:** One more round trip for each command.
