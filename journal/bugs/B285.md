# B285: `status` exits with 1 while members vote past workers that are cut off

State: partly fixed

- **Found by:** a model, in the rerun of B283's reproduction
- **How it showed:** The workers of two of four replicas could not dial the others, and all sequencers were in touch. Every member got her receipt, and `status` said "The board needs 3 replicas and has 2 ready".
- **Cause:** It counts replicas with a worker that takes ballots. One whose workers are cut off may still acknowledge and vote.
- **Fix:** A worker whose own calls fail, while its peer port is reached and its sequencer is ready, begins its cause with "its replica votes". `status` asks for a quorum of replicas that take ballots or say that, and for f + 1 that take ballots. From the deadline until the close it does not count them: such a worker cannot poll the clocks, so it acknowledges no close, and the close waits for its links.
- **Left:** A later tester saw the same with workers that are cut off from their own sequencer ([B403](B403.md) has a fix that was undone), and with peer ports that let nothing in. Such a worker says what one says whose sequencer is down, or whose board is stuck. The best plan for the first: ready workers report which sequencers tell them that they are ready. In the second, members vote only through the blocked workers.
- **Test:** `StatusProbeTest.replicasWhoseWorkersCannotDialOutStillMakeAQuorum` was the expected failure. `HealthTest.aWorkerThatOnlyCannotDialOutSaysThatItsReplicaVotes` came with the fix, and shows that a ballot is ordered through such a worker's ack. In the first reproduction `status` now exits with 0. `HealthTest.soDoesOneThatOnlyCannotCallItsOwnSequencer` is expected to fail.
- **Cost:** None.
- **Tried and failed:** On paper: counting every `cut_off` replica beside f + 1 ready ones. Authorities did that, which is [B332](B332.md).
