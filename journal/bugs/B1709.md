# B1709: An export does not stop for a named member who was added again

State: fixed

- **Found by:** a model, as a tester of the fix of [B1550](B1550.md), before its release.
- **How it showed:** She was taken off the roll and added again, and only the counters had both changes. `--replaced` exited with 0, and her lost code stayed good beside the next one.
- **Cause:** The export passed over a revocation that counters had kept.
- **Fix:** It does so only for `--revoked`, and only if they have no later addition. Otherwise it stops, as for a revocation in the copy, and points to `roll correct --spare`.
- **Test:** `RestoredRollTest.anExportStopsForAMemberWhoMayHaveBeenAddedAgain`.
- **Cost:** None.
