# B61: New data folders are not synced into their parents

State: fixed

- **Found by:** a model, as the tester of the clients.
- **How it showed:** A trace of a first `quorate vote` showed up to four new folders, and no sync of their parents.
- **Cause:** `DataFolder.open` used `Files.createDirectories`.
- **Fix:** It uses `PendingFile.createFolder`, as every other maker of folders now does.
- **Test:** `SavedFilesTest.aBallotItsReceiptAndAMirrorOfThem` failed with "the name of ... is not synced". The first reproduction passes.
- **Cost:** One sync for each new folder.
