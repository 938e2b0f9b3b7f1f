# B403: Authorities say `cut_off` while members vote past a worker that cannot call its sequencer

State: fixed

- **Found by:** a model, as the tester of the fix of [B332](B332.md), which brought it in.
- **How it showed:** One replica of four was down, and another's worker could not dial its own sequencer. Every member got her receipt, and every authority answered `/health` with 503.
- **Cause:** A worker says that its replica votes only if it can ask its sequencer. It is what remains of [B285](B285.md), seen at the authorities.
- **Fix:** An authority is healthy while [its probes](../measured-health.md) get through.
- **Test:** `ProbeTest.itPassesAWorkerWithoutItsSequencerUntilThatHasMissedTheClose` replaces the expected failure. `CutOffTest.oneWorkerThatPassesItsProbesIsEnoughWhateverTheReplicasSay` has the authority's side.
- **Cost:** A probe a second from each process of an authority.
- **Tried and failed:** A ready sequencer told its own workers so each second. The first reproduction passed, but that brought in [B409](B409.md) and was undone. Undoing B332 would bring back a false all-clear, which is worse.
