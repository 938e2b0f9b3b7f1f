# B370: Tests that a stall of some seconds fails

State: fixed

- **Found by:** a model, in a review of the newest tests, after one of them had failed by a race (B300).
- **How it showed:** Not in CI, but with delays put in by hand.
  1. With every answer to a restore 4 s late, `WitnessTest.aRestoreHeedsAWitnessThatIsDownThroughTheReplicasThatHeardIt` got the refusal for silent nodes in place of its own.
  2. With the counter's answer 6 s late, that test, `aRestartDoesNotMakeItForgetAWitnessThatHasGoneDown` and `aDamagedRecordOfAWitnessIsNotTakenForNone` failed with "replica 1 went on", before they came to their subject.
  3. With their witness 6 s late, so did `aBoardOnSnapshotsDoesNotGoOn`, `emptyFoldersBeginNoSecondLogWhileTheirClocksAreBeforeTheOpening` and `aWorkerThatWasAddedSinceTheFoldersWereMadeIsAskedToo`.
  4. With a running replica 4 s late, the refusal in `RestoreTest.aReplicaThatIsSilentMayHoldMoreSoNothingIsRestoredUnlessItIsNamed` named that one too.
  5. With the nodes 4 s late, the two tests in `TerminalTest` of a receipt that she has only fetched ended with "the input ended".
  6. With the authorities 6 s late, two pages in `mishaps.test.ts` never showed the board that had moved, or the close.
  7. With her greeting 1.5 s late and a stall of 8 s, "one who is offline is told so" found no ballot.
- **Cause:**
  1. `RestoreSteps` gave every restore 3 s to hear each node, though only two steps need that wait to run out.
  2. Their set-up needed the counter's answer within the 3 s that a starting replica waits for it.
  3. They needed the witness within those 3 s too.
  4. The wait that must run out for a node that is down also ran for the others.
  5. Their set-up gave no answers, and the terminal asks for them after 3 s.
  6. A page whose clock stands still asks once, and gives a request up after 5 s.
  7. It went offline before any server was heard, and such a page takes its ballot away.
- **Fix:**
  1. A restore gets the tests' usual 90 s. Those two steps ask for 3 s.
  2. The set-up waits until every replica has heard the counter, and then asserts what it did before.
  3. Their replicas' timer of 3 s takes 90 s. No replica may be ready at any look, as before.
  4. In those two steps, each question ends before the restore reads its clock.
  5. The set-up gives answers, and checks that it made no ballot.
  6. Those pages give up no request. They still ask only once.
  7. It waits for her greeting first.
- **Test:** Those tests, with the same delays: each failed before, and passes now.
- **Cost:** None, since a wait ends once all have answered or refused.
- **Still bound to 3 s:** By reading, `ClosingTest.aLateStartNeedsEveryNodesAnswerOrItsName`, which runs the command with `--wait=0`, and the tests in `TerminalTest` that expect her to be asked no questions.
