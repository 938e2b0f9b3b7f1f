# B1711: A new backup says nothing if the earlier one's disk is not mounted

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A snapshot was put back, and she made a new backup before the earlier one was mounted. Nothing told her that the earlier one had a later correction.
- **Cause:** A backup that was not there counted as one with nothing new.
- **Fix:** `roll backup` says to keep the earlier backup, as it does for one that it cannot read.
- **Test:** `LatestBackupTest.aNewBackupSaysThatTheEarlierOneWasNotCompared`.
- **Cost:** None.
- **See also:** [B1200](B1200.md), for the changes that only the earlier backup has.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
