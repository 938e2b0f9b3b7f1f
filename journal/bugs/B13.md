# B13: After a failed write of `--out`, members are left with no code

State: fixed

- **Found by:** a model, in the trial as a returning officer.
- **How it showed:** The file could not be written. The same command then wanted a second spare for each member, and there were too few.
- **Cause:** The journal said that the codes were leaving before the file was written.
- **Fix:** It says so once the bytes are on the disk, just before the file gets its name. A full disk that fails that note fails the naming too. If spares do run out, the message says how to get the last code.
- **Test:** `OneCodeEachTest.aFileThatCouldNotBeWrittenCostsNoSecondSpare` exited with 1 before. The first reproduction passes.
- **Cost:** None.
