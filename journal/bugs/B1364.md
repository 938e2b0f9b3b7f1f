# B1364: With a passphrase, `roll backup` refuses its own backup

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** After one correction, `roll backup` said that its earlier backup had changes which the register lacked. A new passphrase then no longer reached that backup.
- **Cause:** [B928](B928.md)'s fix encrypted each line anew for the backup, and copies are compared by their bytes.
- **Fix:** The lines are copied as they are stored.
- **Test:** `LatestBackupTest.aLockedOneThatHasFollowedCanBeReplaced`, seen failing.
- **Cost:** None.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
