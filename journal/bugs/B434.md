# B434: A damaged manifest or checkpoint in its own copy stops `mirror --follow`

State: fixed

- **Found by:** a model, as the tester of the fix of [B431](B431.md), which brought it in.
- **How it showed:** With the manifest cut it exited. With the checkpoint cut it copied nothing more.
- **Cause:** The new check of the copy read both as a first run does, which refuses them.
- **Fix:** A copy that has this election's policy is repaired, and a damaged checkpoint is treated as a lost one.
- **Test:** `FinishedSiteTest.aFollowingMirrorRestoresAnyFileThatIsCut` failed before.
- **Cost:** None.
