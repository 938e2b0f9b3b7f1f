# B214: No close comes if the authorities call different workers of each replica

State: open

- **Found by:** a model, as the tester of the fix of B207
- **How it showed:** Two of three authorities were up, and three of four replicas had two workers. One authority could not call their first workers, and the other their second. Members voted, and there was no close 90 s after the grace. `status` blamed the clocks. It closed 2 s after the links healed.
- **Cause:** A counter signs once more than f replicas say that the others were willing with it. Each worker numbers calls by itself, so a replica says so only if both call the same worker.
- **Fix:** None yet. The best plan: a replica keeps one `WillingAuthorities`, at its sequencer, and its workers pass each call on with the caller's number. The argument for safety then stays as it is, since it allows any delay. That takes a new message within a replica, and `Willingness` then keeps one contact for each replica. `status` should also stop blaming the clocks when they agree.
- **Test:** `WillingAuthoritiesTest.itIsEnoughThatEachReachesSomeWorkerOfEveryReplica` is expected to fail. The fix must give its workers their shared part.
- **Cost:** None.
- **Tried and failed:** On paper: taking the word of fewer replicas would let a liar make a counter sign alone.
