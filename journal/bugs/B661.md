# B661: A server resumed from a snapshot can reuse a session if no peer remembers

State: open

- **Found by:** a model, in the design of [prepared sessions](../prepared-sessions.md)
- **How it shows:** Only in a test with two copies of the guard. No real snapshot was resumed.
- **Cause:** Nothing on the machine shows that it went back, so its peers are the witnesses. They keep their marks in memory, and a restart loses them. A session that was open in the snapshot can also repeat a step before any peer has answered.
- **Test:** `SnapshotGuardTest.aRestoredSealerForgetsThoughEveryPeerHasRestarted` is expected to fail. The open session has no test.
- **Plan:** A sealer drops its stock unless a peer that it has marked before shows that it remembers. Dropping costs only CPU.
