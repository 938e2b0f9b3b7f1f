# B358: The help desk does not see that a restored board has lost its changes

State: fixed

- **Found by:** a model, as the fifth tester of the clients.
- **How it showed:** After a restore from a mirror that lacked the last amendments, a revoked code voted and `roll add` gave her a second. `lookup` and `waiting` denied a replaced code's ballot, and a printed code could neither vote nor be replaced.
- **Cause:** The register was compared with the board only for changes that the board had and it lacked.
- **Fix:** Each command holds the logged changes against the board's states, and names those that are missing. The same command for such a member posts the lost change again, and nothing else. Any other is refused, as is every `add` while a revocation is missing. Whoever has voted with an earlier code holds that one.
- **Test:** Each test of `LostChangesTest` failed before: the command was not refused, or posted nothing. In the first reproduction nobody votes twice now, and `lookup` and `waiting` are right. It still exits with 1: it tries the printed code before the change is posted again, and then expects a new code.
- **Cost:** While a change is missing each command takes 10 s longer, since the states may be behind a receipt.
- **Tried and failed:** Rolling her record back was weighed and dropped: states that are a moment behind would then give her a second code.
- **Since:** The fix of [B500](B500.md) has replaced this one and its tests.
