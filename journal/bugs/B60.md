# B60: `authority erase` destroys the keys of an election that signed through a link

State: fixed

- **Found by:** a model, as the tester of the operator's tools.
- **How it showed:** One election signed through a symbolic link to the key file. Erasing after another destroyed the keys, and advised destroying the backups.
- **Cause:** The signing record was written beside the name that was given, where the file's own name cannot find it.
- **Fix:** It is written beside the real file. Both places are checked before a second manifest is signed.
- **Test:** `ReusedKeysTest.eraseKnowsOfAnElectionThatWasSignedThroughALink` found no record before. The first reproduction passes.
- **Cost:** The key file's own folder must be writable when it signs. A record that an earlier release left beside a link must be copied by hand, since nothing leads from a file to its links.
