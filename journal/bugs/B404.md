# B404: `status` believes workers that have not read their log

State: fixed

- **Found by:** a model, as the tester of the fix of [B334](B334.md).
- **How it showed:** After an outage the workers started before their sequencers. `status` gave the first deadline, a turnout of 0 and an overdue close, though an extension was logged.
- **Cause:** Any quorum of answers made it disregard the authorities, and a worker with no feed shows an empty log.
- **Fix:** Such a worker gives no figures, and only a quorum that serves outweighs the authorities.
- **Test:** `StatusProbeTest.workersThatHaveNotReadTheirLogYetSayNothingOfIt` and `replicasThatDoNotServeDoNotOutweighAProvenExtension` failed before. The first reproduction now exits with 0.
- **Cost:** None.
