# B1422: `status` exits with 0 though a replica runs an old release

State: open

- **Found by:** a model, as what the fix of [B975](B975.md) left.
- **How it showed:** With one of four replicas left behind in an upgrade, `status` shows it as `other_release`, and exits with 0. A script would take the upgrade for finished, though the board has no replica to spare.
- **Cause:** A node's release is its own word. What no more nodes say than may lie is printed as a claim, and is no problem.
- **Test:** `StatusProbeTest.oneReplicaOnAnOlderReleaseIsAProblem` is expected to fail.
- **Why it stays:** If that word were enough, one liar could make `status` fail all day. No other fix was tried. [The upgrade's steps](../../docs/operators.md#upgrading) have the operator read the rows too.
