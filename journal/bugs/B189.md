# B189: A few cut links between counters and replicas stop the close

State: fixed

- **Found by:** a model, as the third tester of the fixes to closing
- **How it showed:** Four counters were up, and three of them each could not call one of four replicas. Members voted, and no close came.
- **Cause:** The fix of B27 had each worker decide whether t were willing at once, and needed more than f that heard all t.
- **Fix:** A worker only reports each authority's span. The counter places those among its own rounds, and needs more than f replicas'
  word on each authority apart. Any two quorums share that many. One worker still had to get all t signatures, which is [B207](B207.md).
- **Test:** `WillingAuthoritiesTest.itIsEnoughThatEachReachesAQuorum`, which uses the new classes and so was not run before. With the old rule
  planted in `Willingness.isShared` it fails, since a counter never learns that enough are willing. The tester's script exited with 1, and now exits with 0.
- **Cost:** Not measured.
