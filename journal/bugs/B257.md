# B257: After a short outage, a mirror stays with the one slow replica

State: fixed

- **Found by:** a model, as the tester of clients.
- **How it showed:** Three replicas were down for 20 s as `mirror --replicas` began. It read a table from the fourth at 8 kB/s, long after they were back.
- **Cause:** The fix of [B201](B201.md) left out long downloads. They tried each source once, and then kept a slow one to the end.
- **Fix:** A slow source has a turn, and then all are tried again. Turns double, so that a liar who spoils the file in each of its own cannot keep an honest one from finishing.
- **Test:** `SourcesTest.aLongDownloadLeavesASlowNodeOnceOneThatWasDownIsBack` timed out before. The first reproduction passes: the roll and tables took 33 s.
- **Cost:** A silent replica costs a slow download 20 s in each round. Not measured.
