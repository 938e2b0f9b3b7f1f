# B1603: The desk's staff and log are in no backup

State: fixed

- **Found by:** a model, as part of [B1200](B1200.md).
- **How it showed:** With the desk's disk went every sign-in, the record of who had changed what, and the count of each member's codes.
- **Cause:** `roll backup` copied only the register.
- **Fix:** `BookBackup` keeps a copy beside the register's latest backup. Whichever log is the start of the other takes the rest, and the staff. So a lost book or a snapshot is mended before it is used. If the two have parted, the copy is kept under another name.
- **Test:** `BookBackupTest`.
- **Cost:** A small write to the backup's disk every five seconds. Changes of staff and commands' lines are copied at once, and the pages' lines by that timer, so that no search waits for that disk.
