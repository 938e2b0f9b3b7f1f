# B2540: An overloaded replica floods itself with copies

State: fixed

- **Found by:** a run of the board at 30,000 ballots a second, in which two replicas had 18 workers of one core each. Release 0.6.0 has the same code.
- **How it showed:** Those workers were 100% busy, their heaps filled, and they were still busy 25 s after the load had ended. They began to stand in for each other's bundles 3,141 times. The other eight replicas carried the board.
- **Cause:** We read it from the code, and the run's profiles fit. A sibling that had failed was still sent every copy, and then so was the next. Once all 17 were late, each batch went to all 17. A worker that was behind with its own bundles also took on its siblings'.
- **Fix:** A sibling that has failed gets at most one copy a second, unless it is the first choice. We first limited that one too, and receipts on slow disks then took 7% longer, which failed `WholeBoardTest`. A worker that is behind stands in for nobody.
- **Test:** `SiblingCopyTest.aReplicaWhoseWorkersAllFailIsNotFloodedWithCopies` failed, with 300 copies for 100 batches. The rule for stand-ins has no test of its own, and that run has not been repeated.
