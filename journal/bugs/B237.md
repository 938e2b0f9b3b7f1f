# B237: With the replicas off and an authority on, the site's copy is ignored

State: fixed

- **Found by:** a model, as the third tester of the clients.
- **How it showed:** After the count, `quorate vote` waited for the board for ever. The page went round from "Voting has closed" to her code and back.
- **Cause:** A sealer's proof of the close led to a look-up that asked the board alone. The fix of B193 had brought that into the terminal.
- **Fix:** Each of the terminal's look-ups and posts takes the copy's answer if that comes first. The page's look-up turns to the copy when the board is silent, and heeds it only if its log has closed.
- **Test:** `TerminalTest.withTheReplicasOffASlowCopyStillGivesHerReceipt`, and `mishaps.test.ts`, "with the nodes off...". Both timed out before. The first reproduction now exits with 0.
- **Cost:** None known. A copy cannot show that she has no ballot, so one who did not vote still waits for the board.
- **Later:** The terminal searched the copy only once, so one failed request left her waiting for ever. It now searches every 10 s until her vote has ended. `TerminalTest.theCopyIsAskedAgainWhileSheWaits` timed out before. Its reproduction now exits with 0.
