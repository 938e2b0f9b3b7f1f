# B11: `keys passphrase` zeroes a hard-linked backup

State: fixed

- **Found by:** a model, in the trial as a returning officer.
- **How it showed:** After `cp -al`, changing the passphrase left the backup all zeros. So did `roll issue` and `authority erase`.
- **Cause:** `HexFields.scrub` overwrote the old blocks, whatever other names they had.
- **Fix:** Blocks that have another name are left alone, and the command says so.
- **Test:** `TypedPathsTest.aBackupMadeOfHardLinksIsNeverScrubbed` found zeros before. The first reproduction passes.
- **Cost:** A hard-linked copy now keeps the old secret, as any other backup does.
