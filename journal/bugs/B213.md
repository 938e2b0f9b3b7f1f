# B213: With the board off, `extend` forgets an extension that the log has

State: fixed

- **Found by:** a model, as the tester of earlier fixes
- **How it showed:** An extension by 20 days was logged and counted, and the replicas went off after the first deadline. `extend` then signed a time before the logged one, refused a good one as too far off, and said that the grace had ended.
- **Cause:** It asked only the replicas for the deadline, and took the definition's if none answered.
- **Fix:** It also asks its own counter, at `GET /closing/deadline`. That left the case in which its counter is off too, where it also missed the close. So servers now serve the proofs that they hold, and `KnownLog` goes by the latest of a proof, its own counter and the word of t counters. The last covers authorities that have restarted. If none of these answers, nobody can tell it more than the definition does.
- **Test:** `ExtendingTest.withTheBoardOffItGoesByTheDeadlineThatItsCounterHasCounted`, in which the earlier time was signed before. The tester's script exits with 0. `withItsCounterOffTooItGoesByTheLogThatOtherAuthoritiesProve` was the expected failure, and `withTheBoardAndItsCounterOffItHearsOfTheClose` is new. The three cases of `KnownLogTest`, with liars, failed when they were put to the command before the fix.
- **Cost:** Two requests to each counter and server, sent with the others. With no quorum of replicas it waits for them, within the same 3 s.
