# B89: Once the replicas have moved, a saved ballot is never posted, and the pages skip a dead worker's sibling

State: fixed

- **Found by:** a model, as the tester of the clients
- **How it showed:** After every replica had moved, two saved ballots were never counted, and `receipt check` reached nobody. With one worker of each replica dead, 86 of 240 receipt checks were incomplete.
- **Cause:** Notices were learnt only from a node that answered, and these paths asked replicas alone. The pages drew one worker of each replica.
- **Fix:** After as many unanswered requests as there are replicas, she asks the authorities in turn until one answers, in Java and in the page. `receipt check` does so before it gives up. The pages put a replica's next worker on their list when one fails.
- **Test:** `TerminalTest.aSavedBallotReachesABoardThatHasMoved`, and in `mishaps.test.ts` "a saved ballot reaches a board that has moved" and "a replica's second worker is asked...". All three failed before the fix. Both first reproductions pass.
- **Cost:** One more connection for each round of silent replicas.
