# B285: `status` exits with 1 while members vote past workers that are cut off

State: open

- **Found by:** a model, in the rerun of B283's reproduction
- **How it showed:** The workers of two of four replicas could not dial the others, and all sequencers were in touch. Every member got her receipt, and `status` said "The board needs 3 replicas and has 2 ready".
- **Cause:** It counts replicas with a worker that takes ballots. One whose workers are cut off may still acknowledge and vote.
- **Fix:** None yet. The plan: a worker's `/status` says whether its sequencer is in the quorum, and `status` asks for a quorum of those, and for f + 1 replicas that take ballots. Counting every `cut_off` replica beside f + 1 ready ones could pass a board whose idle workers have not yet found that ballots go unordered.
- **Test:** `StatusProbeTest.replicasWhoseWorkersCannotDialOutStillMakeAQuorum` is expected to fail.
- **Cost:** None.
