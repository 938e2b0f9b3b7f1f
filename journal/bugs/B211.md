# B211: Counters prove no fork while no replica serves the log

State: fixed

- **Found by:** a model, as the tester of earlier fixes
- **How it showed:** A board on snapshots forked, as B7 allows, and its replicas were restarted. They heard a counter's longer head, and stayed `joining`. Two counters
  served conflicting certified heads, and none halted or wrote evidence.
- **Cause:** A counter asked the others for their heads only after it had read the board, and compared them only through the board's tiles.
- **Fix:** While it cannot read the board, it asks every counter and worker all the same. With no ready quorum it compares their heads with its own leaf hashes.
  The counter with the longer log proves the fork, and the others fetch its evidence.
- **Test:** `GoneBackTest.countersProveAForkWithNoBoard`, for a shorter log and one of the same size. Neither gave evidence in 90 s before.
  The tester's script now exits with 0.
- **Cost:** In an outage, a question to each node every 10 s, and a pass over the leaf hashes when one shows a shorter head that is new. Not measured.
