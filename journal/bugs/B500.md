# B500: A restore loses a revocation, and one person casts two ballots

State: fixed

- **Found by:** a model, as the tester of release 0.5.0.
- **How it showed:** A member was added under a new id, and her old one was revoked. A restore lost only the revocation. Both codes voted, and no command said so.
- **Cause:** A change of id took two amendments. The restored board took ballots before the help desk could repair it, and a lost revocation was no longer reported once its code had voted.
- **Fix:** `restore` takes each registrar's signed list, and appends what the copy lacks. `roll replace --new-id` is one amendment. Every lost amendment is reported for good. See [lost-amendments](../lost-amendments.md).
- **Test:** `LostChangesTest.aRevokedCodeThatHasVotedIsAlwaysReported` failed before: nothing named her. `RestoredRollTest` plays the first reproduction, with one registrar and with two, and `NewIdTest` the new command.
- **Cost:** A restore waits for the registrar, and reads the log twice.
