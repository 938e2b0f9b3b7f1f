# B29: Monitors and mirrors say nothing of a fork to a shorter log

State: fixed

- **Found by:** models, as the first check of the promises and the review of the count; and the project's own journal
- **How it showed:** The board went back to snapshots and made a shorter log. Counters served valid evidence, while `monitor --once` exited with 0, and
  a running monitor and `mirror --follow` printed nothing. A counter that had lost `leaves-ID` wrote no evidence.
- **Cause:** Such a proof needs the longer log's hashes, which the board has lost. A certified head that could not be compared was dropped.
  Nobody asked the counters for their evidence, and a running mirror did not use its own tiles.
- **Fix:** `HeadTracker` keeps each certified head until it has been compared. The monitor names those that wait, and `--once` then exits with 1. It also asks workers
  for their saved heads, and counters for their evidence, as `mirror --replicas --follow` does. The mirror proves the fork from its own tiles.
  A counter checks its leaves at each start, and fetches what it lacks from the board's tiles. A monitor keeps no tiles, so without a counter's
  evidence it says that it cannot tell. So does a counter that loses its leaves while the board loses its log.
- **Test:** `GoneBackBoardTest`, of which nine cases failed before, with no evidence or a round that passed. `GoneBackTest.aShorterLogThatWentAnotherWayLeavesEvidence`
  failed for lost and for damaged leaves with "never happened: evidence".
  The review's reproduction now passes. The first check's scenario `fork` was tried again on two busy cores, and shows nothing: it did not reach the minimum turnout in time, so it made no fork.
- **Cost:** The monitor sends two requests to each node in a round, and its first round waits up to 12 s for silent ones. A counter hashes its leaves at each start. Not measured.
