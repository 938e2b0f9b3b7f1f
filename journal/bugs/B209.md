# B209: An authority does not start if its keys are in an open file with no name

State: fixed

- **Found by:** a model, as the tester of earlier fixes
- **How it showed:** `authority run --keys /dev/fd/7` said that the file did not exist, if it had been opened and then deleted.
- **Cause:** The fix of B190 took every regular file to have a path.
- **Fix:** If the key file's path cannot be found, for any cause, it says so and keeps no copies.
- **Test:** `WitnessesTest.itOpensThoughItsKeysAreInAFileThatHasLostItsName` got `NoSuchFileException` before.
  The tester's script now exits with 0.
- **Cost:** As for [B190](B190.md).
