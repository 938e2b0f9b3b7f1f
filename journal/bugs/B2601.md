# B2601: A stranger wakes every hosted vote, and votes that wake together starve each other

State: fixed

- **Found by:** a model, with `HostBenchmark`.
- **How it shows:** Ten cold hosts on four busy cores gave no receipt in five minutes when ten votes woke at once. One request to each vote every ten minutes kept them all awake.
- **Cause:** Any request started its vote's nodes at once, and nothing bounded how many ran.
- **Fix:** [Places, and waking in turn](../awake-votes.md).
- **Test:** `PlacesTest`.
