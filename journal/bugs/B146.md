# B146: Once all replicas have moved, only voters find the board

State: fixed

- **Found by:** a model, as the second tester of the clients
- **How it showed:** From a folder that was older than the move, `roll replace`, `status`, `mirror` and `audit` called a healthy board silent. `mail send` mailed a revoked code, and `quorate vote` gave the old deadline.
- **Cause:** Only a voter's errand asked the authorities for notices.
- **Fix:** Commands reach the board through `BoardQuery` or `Directory.askBoard`, and both now ask every authority when too few replicas answer. With no quorum, the terminal says that the deadline may have been extended.
- **Test:** `TerminalTest.aCommandFindsABoardThatHasMoved...` and `withTheBoardSilentTheDeadlineIsNotGivenAsCertain`, which fail when the fix is taken out. The first reproduction passes.
- **Cost:** A request to each authority when a command's question takes over half a second.
