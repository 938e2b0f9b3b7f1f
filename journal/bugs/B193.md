# B193: `quorate vote` waits 20 s for the site's copy, and she misses the deadline

State: fixed

- **Found by:** a model, as the second tester of the fixes to the page
- **How it showed:** With the copy's host paused, a vote took 28 s for 6. Begun 15 s before the deadline, it was refused.
- **Cause:** The fix of B163 searched the copy before anything else.
- **Fix:** The copy is searched beside her requests to the nodes, and nothing waits for it. It counts only if its log has closed.
- **Test:** `TerminalTest.aSiteWhoseCopyHangsDoesNotHoldUpHerVote`, which times out with the search put first again. The first reproduction passes.
- **Cost:** None known.
