# B285: `status` exits with 1 while members vote past workers that are cut off

State: fixed

- **Found by:** a model, in the rerun of B283's reproduction
- **How it showed:** The workers of two of four replicas could not dial the others, and all sequencers were in touch. Every member got her receipt, and `status` said "The board needs 3 replicas and has 2 ready".
- **Cause:** It counts replicas with a worker that takes ballots. One whose workers are cut off may still acknowledge and vote.
- **Fix:** `status` goes by [a probe](../measured-health.md), and the replicas' words only explain a failure.
- **Test:** `HealthTest.soDoesOneThatOnlyCannotCallItsOwnSequencer` was the expected failure. `ProbeTest` replaces it, and casts a real ballot beside each probe: past workers that cannot dial out, one that cannot call its sequencer, and one whose peer port lets nothing in. `StatusProbeTest` has the verdicts.
- **Cost:** See that page.
- **Tried and failed:** On paper: counting every `cut_off` replica beside f + 1 ready ones. Authorities did that, which is [B332](B332.md). Release 0.5.0 had a worker begin its cause with "its replica votes" if only its own calls failed. That missed the other two cuts.
