# B2140: Ballots that are echoed on new connections go on being spread twice

State: fixed

- **Found by:** a model, when `EchoTest` failed in two full runs of the suite, with 705 and 615 entries where its limit is 600.
- **How it showed:** With 28 copies of that test side by side, the old guard never came near one spreading, which is 300 entries. It gave 471 to 624, and failed 2 of its 14 runs.
- **Cause:** The guard suspects a source when most of its ballots reach the log through other replicas. Of two replicas that race for the same ballots, each wins about half, so neither became suspicious, or only by chance.
- **Fix:** In the record that new connections share, an echo counts twice. The 14 runs beside those gave 300 to 432.
- **Test:** `EchoTest`, unchanged, and `EchoGuardTest.newConnectionsAreHeldThoughThisReplicaWinsHalfOfItsRaces`.
- **Cost:** Strangers' direct posts are held once a third of them are echoes, where it took a half. A standing connection's own record is as it was.
- **Wrong guess:** That crowded cores made ordering outlast the hold. The test failed again with the first claim on the cores. The count of each round showed the cause: they came in steps of 45, which is one replica that holds nothing.
