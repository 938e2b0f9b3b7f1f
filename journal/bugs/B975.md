# B975: `status` calls healthy nodes of 0.5.0 down

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** During an upgrade each old node was `down`, with a Java error as its note. A replica of `7191dd6e`, whose answer can be read, was `up`.
- **Cause:** Nothing in an answer named the release.
- **Fix:** `/status` and `/health` name it in a header. A node that names another, or none, is `other_release`.
- **Test:** `StatusProbeTest.aHealthyNodeOfAnOlderReleaseIsNotCalledDown`, and the case after it.
- **See also:** [B1422](B1422.md), for the exit status.
