# B1502: One replica can fill the queue of reads that all replicas share

State: fixed

- **Found by:** a model, as a tester, by reading.
- **How it showed:** It was not run. A liar with 1,024 fetches open at a worker would have had every honest replica's fetch refused there, and so kept it from catching up.
- **Cause:** `WorkerStore` had one queue for all peers.
- **Fix:** `PeerReads` gives each replica a queue of 256, and serves them in turn.
- **Test:** `PeerReadsTest`.
- **Cost:** None known.
