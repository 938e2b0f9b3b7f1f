# B403: Authorities say `cut_off` while members vote past a worker that cannot call its sequencer

State: fixed

- **Found by:** a model, as the tester of the fix of [B332](B332.md), which brought it in.
- **How it showed:** One replica of four was down, and another's worker could not dial its own sequencer. Every member got her receipt, and every authority answered `/health` with 503.
- **Cause:** A worker said that its replica votes only if it could ask its sequencer.
- **Fix:** A ready sequencer tells its own workers so each second, and one that cannot ask believes that for 3 s. A cut both ways remains, as [B285](B285.md).
- **Test:** `HealthTest.soDoesOneThatOnlyCannotCallItsOwnSequencer` was an expected failure. It now waits for the word, and also for its end. The first reproduction now exits with 0.
- **Cost:** One request a second to each worker that runs apart from its sequencer.
- **Tried and failed:** A header on the usual greeting: servers drop a request's headers.
