# B1422: `status` exits with 0 though a replica runs an old release

State: fixed

- **Found by:** a model, as what the fix of [B975](B975.md) left.
- **How it showed:** With one of four replicas left behind in an upgrade, `status` showed it as `other_release`, and exited with 0. A script would take the upgrade for finished, though the board had no replica to spare.
- **Cause:** One exit status answered two questions: whether the election can go on, and whether every node is back. A replica that was left stopped passed in the same way.
- **Fix:** `status --all-up` answers the second, and [the upgrade's steps](../../docs/operators.md#upgrading) use it.
- **Why it takes an option:** A liar can run the old release, so nothing tells it from a replica that was left behind. Plain `status` promises that one liar cannot fail it, and so must pass both.
- **Test:** `StatusProbeTest.oneReplicaOnAnOlderReleaseIsAProblemOnlyIfAllMustBeUp`. `AllUpTest` runs the command.
- **Model-reviewed:** The argument holds. Plain `status` still exits with 0, so a script gains only once it has the option. `--all-up` takes each node's word for its release.
- **See also:** [B1760](B1760.md), for shards.
