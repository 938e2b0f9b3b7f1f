# B1204: Defining an election again drops the registrar's passphrase

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** After a corrected definition, the new secret and its register were not encrypted.
- **Cause:** Each definition gets a new secret, which took the locked one's name as it was.
- **Fix:** It gets the same passphrase first. That is checked against the old file, so a typo locks nothing.
- **Test:** `CoordinatorTest.aLockedSecretDoesNotGiveWayToAnUnlockedOne`.
- **Cost:** Joining again asks for the passphrase.
