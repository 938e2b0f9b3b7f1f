# B1603: The desk's staff and log are in no backup

State: fixed

- **Found by:** a model, as part of [B1200](B1200.md).
- **How it showed:** With the desk's disk went every sign-in, the record of who had changed what, and the count of each member's codes.
- **Cause:** `roll backup` copied only the register.
- **Fix:** `BookBackup` keeps a copy beside the register's latest backup. She puts it back with the register. Another book's copy is kept under another name. At first an empty book took any copy, and a tester found that a new election so got the last one's staff. [B1611](B1611.md) has the rule for snapshots.
- **Test:** `BookBackupTest`.
- **Cost:** A small write to the backup's disk every five seconds. Changes of staff and commands' lines are copied at once, and the pages' lines by that timer, so that no search waits for that disk.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
