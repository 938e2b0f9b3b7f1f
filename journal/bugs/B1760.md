# B1760: `status --all-up` exits with 0 while a shard is down

State: fixed

- **Found by:** a model, as a tester of [B1422](B1422.md)'s fix.
- **How it showed:** A counter had `--shards`, and its shard was killed. `status --all-up` still exited with 0, so an upgrade passed for finished with no shard running.
- **Cause:** The manifest lists no shards, and a shard answers only its own counter, which said nothing of it.
- **Fix:** A counter asks each shard's health every second. It has the warning `shard_missing` while one does not answer, or runs another release or election. `--all-up` fails on that warning, and plain `status` only shows it.
- **Test:** `ShardWatchTest`, and `AllUpTest`, which runs the command.
- **Cost:** One small request a second to each shard. One that hangs is noticed after 5 s.
