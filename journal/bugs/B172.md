# B172: An authority whose disk hangs says ok

State: fixed

- **Found by:** a model, as the second tester of the promises.
- **How it showed:** Its `fsync` never returned. Its `/health` stayed 200, and `status` exited with 0 while the result waited for it.
- **Cause:** The counter's health was the last that its own thread had published, and that thread was stuck in the write. The fix of B81 watched only replicas' disks.
- **Fix:** Each write of the counter, and its look at the extensions' folder, is watched as a replica's is. After 5 s the health is `damaged`.
- **Test:** `CutOffTest.itIsNotReadyWhileItsDiskHangs` never saw a complaint before. The first reproduction now exits with 0.
- **Cost:** None seen. A counter with nothing to write does not notice.
