# B265: Authorities stay healthy for seconds after the replicas have said that they are cut off

State: fixed

- **Found by:** the independent check, in `outages-1`.
- **How it showed:** Over 6 s after the calls of two of four replicas were lost, no member could vote, and three authorities were healthy.
- **Cause:** After the fix of [B228](B228.md), a replica's last good answer still counted for 3 s, on top of the time that it needed to notice.
- **Fix:** Its word that it is out replaces that answer at once.
- **Test:** `CutOffTest.aReplicaThatSaysItIsCutOffCountsNoLonger` failed with "ok". `outages-1` then passed, with 11,582 receipts.
- **Cost:** If only that worker is out, its replica may go uncounted for the quarter of a second until another is asked.
