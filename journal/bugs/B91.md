# B91: A following mirror exits if it is started during an outage

State: fixed

- **Found by:** a model, as the tester of the operator's tools
- **How it showed:** After a power cut the mirror came up before the replicas, and exited. Nothing copied the later ballots.
- **Cause:** Only updates were tried again, and not the fetching of the manifest, roll and tables. A site that was down was also taken for "no voting site".
- **Fix:** With `--follow` the whole start is tried again, unless every source shows a wrong record. A site that does not answer is no longer classed at all.
- **Test:** `RecordOnASiteTest.aFollowingMirrorWaitsForTheHost`, which failed with "it gave up".
  The first reproduction now exits with 0.
- **Cost:** A mistyped host name is now tried for ever, with a message.
