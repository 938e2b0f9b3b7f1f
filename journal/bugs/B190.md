# B190: An authority does not start if its keys come through a pipe

State: fixed

- **Found by:** a model, as the third tester of the fixes to closing
- **How it showed:** `authority run --keys <(...)` said that the file did not exist.
- **Cause:** The fix of B14 looked for the folder beside the key file, and a pipe has none.
- **Fix:** It keeps no copies if the keys are not in a regular file.
- **Test:** `WitnessesTest.itOpensThoughItsKeysAreInNoFile`, which was written with the fix. With the fix taken out it fails, on `NoSuchFileException`.
  The tester's script failed, and now passes.
- **Cost:** Such an authority forgets its opening and its hold with its data folder.
