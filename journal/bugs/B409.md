# B409: `status` exits with 0 while the count is stuck behind a worker that has missed the close

State: fixed

- **Found by:** a model, as the tester of a fix of [B403](B403.md), which brought it in.
- **How it showed:** One replica was down, and another's worker could not dial its sequencer. No opening was logged for 110 s, and `status` and the authorities said that all was well.
- **Cause:** That worker said that its replica votes. With no feed its log stands still, so it acknowledges nothing that rests on a later entry.
- **Fix:** That fix is undone.
- **Test:** No new test. `HealthTest.soDoesOneThatOnlyCannotCallItsOwnSequencer` is an expected failure again, and fails the build if that worker makes the claim.
- **Cost:** B403 is open.
