# B370: Tests that a stall of some seconds fails

State: fixed

- **Found by:** a model, in a review of the newest tests, after one of them had failed by a race (B300).
- **How it showed:** Not in CI. With every answer to a restore 4 s late, `WitnessTest.aRestoreHeedsAWitnessThatIsDownThroughTheReplicasThatHeardIt` got the refusal for silent nodes in place of its own.
- **Cause:** `RestoreSteps` gave every restore 3 s to hear each node, though only two steps need that wait to run out.
- **Fix:** A restore gets the tests' usual 90 s. Those two steps ask for 3 s. No assertion is changed.
- **Test:** That test, with the delay put in by hand: it failed before, and passes now.
- **Cost:** None, since a wait ends once all have answered or refused.
