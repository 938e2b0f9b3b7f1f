# B331: A replica's `damaged` or `bad_certificate` hides that it is cut off

State: fixed

- **Found by:** a model, on reading the fix of [B228](B228.md)
- **How it showed:** In a test only. Authorities stayed healthy while every replica was both damaged and cut off. By reading, such a worker also went on answering `/passed/`, so counters could take a board with no quorum for one that has it.
- **Cause:** `Health.and` kept only the worse state, and both checks looked for `cut_off` or `joining` there.
- **Fix:** `Health` keeps those two beside the worst state, and `/health` gives them in the header `Quorate-Contact`. Both checks go by that.
- **Test:** `CutOffTest.aReplicaThatIsDamagedTooIsStillCutOffOrJoining` failed with "never happened: a complaint". `HealthRouteTest.aWorseStateDoesNotHideThatItIsCutOff` came with the fix. The answer to `/passed/` has no test of its own.
- **Cost:** One more header on a 503 of `/health`.
