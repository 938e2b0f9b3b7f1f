# B54: Tests that cannot fail, that were weakened, or that can hang or flake

State: fixed

- **Found by:** a model, in the design review and a run of CI.
- **How it showed:** A `join()` outlasts `@Timeout`, so one failure could hang CI. The test of the last guard against a second tally halted on another guard. Several tests had windows of 1 to 4 s.
- **Cause:** Limits that only interrupt, and real time where an event should be awaited.
- **Fix:** Each test JVM and each part has a limit. `CounterTest.havingOpenedOneHeadItOpensNoOther` reaches its guard. `NoticeCommandTest` grants a late start. The windows in `StormTest`, `ConnectionLifeTest`, `HttpNetworkTest`, `DeadlineTest` and `ClosingOrderTest` no longer depend on a warm JVM or a free port. `FullQueueTest`'s node dials without end, so the test need not look within 1.5 s, and its limit is 30 s again. `EchoTest` takes its best five rounds in a row, so that a stall spoils only its own, and posts again after a 503. `StormTest`'s server is cold again: each member must be served, and may be shed only after her 3 s. Its test of the share passed with the limit taken out, at 0.05, since its clients were slower than its server. `HandshakeQueueTest` replaces it, with hellos of a known cost. `DeploymentTest` wants 35 ready answers in a row, over 3.5 s or more, which a stall only delays and a node that flaps never gives. `TestBoard`'s survey asks again until it is answered. `ConnectionAllowanceTest` checks without a clock the rule behind `CastingTest`'s rate, which a slow machine passes.
  `WalkThroughTest` sets its election's clock with libfaketime. Each window is longer than the test may take, and the script skips to just before each time that the page waits for.
  Two of the page's tests raced the 100 ms that a sealer gives the board for a look-up, after which she is told only when she casts or asks. `changes.test.ts`, and `election.test.ts`, which had the same race, now replay a real answer that was in time. `browsers.test.ts` presses "Check whether I voted" if it is offered.
- **Test:** None of its own. `changes.test.ts` failed at that look-up on one core beside a busy loop. `browsers.test.ts` passed there, and failed when the replicas were paused for a second at its look-up; it now passes with that pause. Whether their two earlier failures had this cause is not known. The other flakes were not reproduced.
- **Cost:** The tests of `cli` need libfaketime.
- **Tried and failed:** Waiting for health in place of asserting it. A review found that weaker, since flapping would pass, so it was undone. So was trying again in `FullQueueTest`. Counting only the first 200 ms of each of `EchoTest`'s rounds passed a guard that held every copy and then sent it. Leaving libfaketime's shared memory to bash failed once in two runs: a subshell removed it.
