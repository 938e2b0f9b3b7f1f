# B102: `authority erase` cannot be repeated, and `coercion record --election` fails for one program

State: fixed

- **Found by:** a model, as the tester of secrecy.
- **How it showed:** A second `erase` exited with 1, so a second data folder kept its sums. `coercion record --election` refused a link, and called a sealer silent that had limited the rate of `hash-in-serials`.
- **Cause:** The authority's number was found by the keys that had been erased. The recorder took every refusal for silence.
- **Fix:** Erased keys are known by their TLS key. The recorder takes a link, waits when it is told that it asks too often, and shows any other refusal.
- **Test:** `ReusedKeysTest.eraseCanBeRepeatedForASecondDataFolder` exited with 1 before, and its first reproduction passes. `ElectionChannelTest` and `LiveCommandsTest.aLiveSessionCanBeForgedAndCastsOnlyOnce` cover the recorder, and both failed before.
- **Cost:** None.
- **Tried and failed:** Recording `hash-in-serials` on a live cluster passed without the fix, since starved cores never reach the rate limit.
