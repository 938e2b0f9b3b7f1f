# B1017: After a new passphrase, an old copy of the register can replace a newer backup

State: fixed

- **Found by:** a model, reading the code.
- **How it showed:** By reading: it does so once its journal has grown as long as the backup's.
- **Cause:** Their lines cannot be compared without both passphrases.
- **Fix:** Journals under different keys are opened and compared, or the backup is refused. `keys passphrase` compares the latest backup before it changes the keys, and then replaces it, so the old passphrase is seldom needed.
- **Test:** `RegisterBackupTest.aNewerBackupIsKeptEvenOnceTheOldCopyHasGrownLonger`. [B2010](B2010.md) says how copies are compared since 0.6.0.
- **Cost:** A backup that was away during a change of passphrase is replaced only at a terminal, with both.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
