# B2940: A restore waits twice for each answer of a node that it may go without

State: fixed

- **Found by:** `quorate drill independent greedy-liars`, once [B2900](B2900.md) no longer stopped it before its restore.
- **How it showed:** The scenario killed `replica restore` after its 120 s, with six liars named in `--without`. The command had begun to write its folder after 119 s. Nothing was wrong or lost.
- **Cause:** A named node that takes connections and gives no answer gets the whole `--wait` of 20 s, since it may only be slow. A restore asks for the counters' last entries, the saved heads and the sequencers' standings.
  It then retires its own sequencer, and asks for the last two again. Those five waits, and the shorter ones between them, make two minutes.
- **Fix:** A named node gets the whole wait once for each question (`HeadSurvey`). Asked the same again, it gets one try of 3 s, and an answer to that is heeded. A node that is not named must answer every time, as before.
  In the scenario's next run, the restore took 86 s.
- **Cost:** A named node that was silent before the retiring, and needs over 3 s after it, is passed over. No receipt rests on that: the second check is there for what the replica's own sequencer had committed.
  With such liars, a restore still waits three times, and `mirror --saved` for three reads of 30 s ([B301](B301.md)). That took 106 s in the same run.
- **Not chosen:** A lower `--wait` or a longer limit in the scenario would have hidden it. To ask for heads and standings at once saves as much, but the first answers bring the notices that say where a sequencer has moved.
- **Test:** `AddedWorkerSurveyTest.aNamedReplicaGetsTheWholeWaitOnceForEachQuestion`, which failed before the fix.
