# B4: An ack outlives its disk

State: fixed

- **Found by:** a model, as the review of the board, and as the tester of the board.
- **How it showed:** a certificate waited in a paused sequencer while every signer moved to an empty disk, one at a time. It was then ordered, nobody had the ballot, and the count stopped there.
- **Cause:** an ack never expires, and a rebuilt worker fetched only what the log had ordered.
- **Fix:** at each start, and after losing a batch, a worker of the definition is healthy only once it has copied the undecided batches of a quorum's other replicas, from all their workers in the definition (`UndecidedBatches`). It takes every lane, since it may have stood in for a sibling. Each batch is screened, and each source has an allowance. One that is past it does not count, so a liar can delay health and cannot hide a batch. A restore voids older acks by its era.
- **Test:** `OldCertificateTest`, which failed with "it never came to be that replica 1 serves /entries/0/3". The reproduction on real processes passes.
- **Cost:** not measured; it is one request to each worker if nothing is undecided. A worker that starts while more than f other replicas each lack a worker of the definition serves and signs, and says `starting` until enough are back. Liars who fill their allowances at many starts can keep a wiped worker `starting` for hours.
