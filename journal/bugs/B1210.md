# B1210: A backup that is kept level can lose corrections, erase spares, or take a trial's changes

State: fixed

- **Found by:** a model, as the tester of the fix of [B928](B928.md).
- **How it showed:**
  1. After a snapshot was put back, `roll backup` under a new name, or `keys passphrase`, left the later corrections behind.
  2. One bad bit in the backup erased a page of spares from the sound register.
  3. A correction that was tried on a copy of the folder reached the real register.
  4. With its disk unmounted, `roll backup` made the missing folders, and said "Copied".
- **Cause:** Those two commands took no ordinary turn. Any spare that the backup did not list counted as sent. The note named the backup, and not its register. A new file's folders are made for it.
- **Fix:** Both commands first take what only the backup has. A spare is erased only if the journal shows it handed out. The note names both files. The folder must exist.
- **Test:** The last four of `LatestBackupTest`.
- **Cost:** A register that is moved needs a new backup, and says so at its next change.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
