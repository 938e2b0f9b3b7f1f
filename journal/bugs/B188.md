# B188: A worker whose sequencer is dead says "catching up"

State: fixed

- **Found by:** a model, as the second tester of the promises
- **How it showed:** With its separate sequencer killed, or on a hung disk, a worker stayed `starting`. Nothing named the process to restart.
- **Cause:** A worker took its sequencer's silence for health, and did not pass on `damaged`.
- **Fix:** After 5 s of silence it is `cut_off`, and it passes `damaged` on. Both name the sequencer's address.
- **Test:** `HealthTest.aWorkerWhoseSequencerIsDownNamesIt` failed with "it never came to be that it names its sequencer". The hung disk has no test of its own.
  The first reproduction was rerun at 303783e9, and exits with 0: the workers say `cut_off` for the dead sequencer and `damaged` for the hung one, each with its address.
- **Cost:** None.
