# B2010: `roll backup` replaces a backup that has other changes

State: fixed

- **Found by:** a model, reading which fault tests went with the backup that got each change. No release had this bug.
- **How it showed:** The registrar's file and the authorities' journal were lost, and she ran `roll repost` with an older copy. Once that copy had as many lines as her latest backup, `roll backup` overwrote the only copy of the lost changes. This is [B1017](B1017.md) again.
- **Cause:** The command compared only the numbers of lines, as if two copies could no longer diverge.
- **Fix:** The transaction that completed the backup's lines must be in her file too. Transactions are chained by their hashes and are the same under any passphrase, so that compares every line. Later transactions, such as claims, hold no whole change and are left out.
- **Test:** `RegisterBackupTest.aNewerBackupIsKeptEvenOnceTheOldCopyHasGrownLonger` and `soIsOneWhoseChangesAnEarlierReleaseMade`.
- **Cost:** A backup with lines from an earlier release has no transaction to compare, so it is never replaced. She gives another `--out`. That holds for every backup with changes in an election of version 1 or 2.
