# B370: Tests that a stall of some seconds fails

State: fixed

- **Found by:** a model, in a review of the newest tests, after one of them had failed by a race (B300).
- **How it showed:** Not in CI, but with delays put in by hand.
  1. With every answer to a restore 4 s late, `WitnessTest.aRestoreHeedsAWitnessThatIsDownThroughTheReplicasThatHeardIt` got the refusal for silent nodes in place of its own.
  2. With the counter's answer 6 s late, that test, `aRestartDoesNotMakeItForgetAWitnessThatHasGoneDown` and `aDamagedRecordOfAWitnessIsNotTakenForNone` failed with "replica 1 went on", before they came to their subject.
- **Cause:**
  1. `RestoreSteps` gave every restore 3 s to hear each node, though only two steps need that wait to run out.
  2. Their set-up needed the counter's answer within the 3 s that a starting replica waits for it.
- **Fix:**
  1. A restore gets the tests' usual 90 s. Those two steps ask for 3 s.
  2. The set-up waits until every replica has heard the counter, and then asserts what it did before.
- **Test:** Those tests, with the same delays: each failed before, and passes now.
- **Cost:** None, since a wait ends once all have answered or refused.
- **Still bound to 3 s:** `WitnessTest.aBoardOnSnapshotsDoesNotGoOn`, whose subject is the replica's own wait, and the two steps above.
