# B732: Signing again with one more envelope publishes that paper

State: fixed

- **Found by:** a model, as a reviewer, before release.
- **How it showed:** `paper sign` offered to replace the record's counts with counts for another list of envelopes. Both lists are public, so the difference of the figures is a known member's vote.
- **Cause:** The minimum was kept within one signed file, and not between two.
- **Fix:** `sort` and `sign` refuse another list than the record's, unless that is empty. Even a large change is refused, since it can move a small section from one group to another.
- **Test:** `PaperCountTest.aRecordWithSignedCountsTakesARecountButNoOtherEnvelopes`, which failed before.
- **Cost:** An envelope that is found after publication cannot count. The command knows only the folder that it is given, so a fresh copy from the replicas is not protected.
