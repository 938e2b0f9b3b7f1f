# B54: Tests that cannot fail, that were weakened, or that can hang or flake

State: partly fixed

- **Found by:** a model, in the design review and a run of CI.
- **How it showed:** A `join()` outlasts `@Timeout`, so one failure could hang CI. The test of the last guard against a second tally halted on another guard. Several tests had windows of 1 to 4 s.
- **Cause:** Limits that only interrupt, and real time where an event should be awaited.
- **Fix:** Each test JVM and each part has a limit. `CounterTest.havingOpenedOneHeadItOpensNoOther` reaches its guard. `NoticeCommandTest` grants a late start. The windows in `StormTest`, `ConnectionLifeTest`, `HttpNetworkTest`, `DeadlineTest` and `ClosingOrderTest` no longer depend on a warm JVM or a free port. **Open:** the windows of `FullQueueTest`, `WalkThroughTest`, `EchoTest` and `TestBoard`; health that `NoticeCommandTest` and `DeploymentTest` assert at one instant; and `CastingTest`'s rate and `StormTest`'s share, which a slow machine passes.
- **Test:** None of its own. None of the flakes was reproduced.
- **Cost:** None.
- **Tried and failed:** Waiting for health in place of asserting it. A review found that weaker, since flapping would pass, so it was undone. So was trying again in `FullQueueTest`.
