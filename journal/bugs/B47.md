# B47: Threads can die while `/health` says ok

State: fixed

- **Found by:** a model, as the design review, by reading; the gate's places by the project's own journal.
- **How it showed:** it had not. An `Error` in a verifier, a counter or a casting thread would have ended that thread alone. An exception in a round would have kept the gate's places of those whom it had let in.
- **Cause:** there was no handler for uncaught failures. Lists of effects stopped at the first that threw.
- **Fix:** a node's process stops when any thread dies. The threads that parse peers' bytes, look up names or read a renewed certificate catch first. `Tasks.runEach` runs each effect alone. A round turns back whomever it has let in and not placed. Tests run with Netty's leak detector, and in `net` a leak fails the build.
- **Test:** `NodeProcessTest.aThreadThatDiesStopsTheNode` ("it still runs"), `FailedRoundTest` (she was never answered), and `HoldTest.aTaskThatThrowsAtTheLeavingDoesNotCostTheNextItsTurn`, which was not run on the old code.
- **Cost:** a bug that used to cost one thread now costs a restart.
