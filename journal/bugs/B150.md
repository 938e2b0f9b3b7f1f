# B150: `mirror --saved` says nothing of a worker whose tail it could not read

State: fixed

- **Found by:** a model, as a tester of the board's fixes, by reading.
- **How it showed:** It exited with 0 and no word, though a worker was silent. `restore` then refused that copy, so nothing was lost by itself. But its advice is to disbelieve a replica from which `mirror` "gets no more".
- **Cause:** A failed read was taken for the end of that worker's log.
- **Fix:** It names each such worker, and why. Dead replicas are usual at this step, so the exit status stays 0, and `restore` remains the guard: it needs each replica's answer, or its name.
- **Test:** `RestoreLossTest.aWorkerWhoseTailCouldNotBeReadIsNamedAndTheRestoreWaitsForIt` failed with no warning.
- **Cost:** None.
