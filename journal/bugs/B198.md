# B198: A killed command's stamp passes in a copy of its folder

State: fixed

- **Found by:** a model, as the second tester of the fixes to the page.
- **How it showed:** The folder was backed up after a kill, the command finished, and the backup was put back. It printed the same code for another address.
- **Cause:** The stamp of a write in progress stated only a length.
- **Fix:** It states its own birth time too.
- **Test:** `FrozenRegistrarTest.aStampOutlastsAKillAndNoOlderCopy` took the old stamp before. The first reproduction now exits with 0.
- **Cost:** On a file system with no birth times, a command that is killed in a write stops once when run again.
