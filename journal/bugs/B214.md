# B214: No close comes if the authorities call different workers of each replica

State: fixed

- **Found by:** a model, as the tester of the fix of B207
- **How it showed:** Two of three authorities were up, and three of four replicas had two workers. One authority could not call their first workers, and the other their second. Members voted, and there was no close 90 s after the grace. `status` blamed the clocks. It closed 2 s after the links healed.
- **Cause:** A counter signs once more than f replicas say that the others were willing with it. Each worker numbers calls by itself, so a replica says so only if both call the same worker.
- **Fix:** A replica keeps one `WillingAuthorities`, beside its sequencer, and its workers pass each call on with the caller's number. The argument for safety stays as it is, since it allows any delay. `Willingness` keeps one contact for each replica.
- **Test:** `WillingAuthoritiesTest.itIsEnoughThatEachReachesSomeWorkerOfEveryReplica` was the expected failure, and its workers now share their replica's part. `WillingCallsTest` has real workers and a sequencer apart, and heard of no other authority before. The tester's script now exits with 0: it closed 34 s after the grace, with the links still cut and a counter off.
- **Cost:** A new request within a replica, `/own/1/willing/`, for each such call to a worker that runs apart from its sequencer. They come only once the close is due.
- **Tried and failed:** On paper: taking the word of fewer replicas would let a liar make a counter sign alone.
