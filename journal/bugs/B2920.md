# B2920: A drill's host can deadlock while it pauses or kills a node

State: fixed

- **Found by:** `FleetTest` on five cores, with its processes stopped and continued at random.
- **How it showed:** The test hung until its limit, and one node stayed paused.
- **Cause:** A fault holds a node's lock while it waits for a process to end, and Java reports that end through its common pool. The host's status needs the same lock, and was answered in that pool. Once every thread of the pool waited for the lock, the end was never reported. The pool has one thread fewer than the machine has cores. In that run the lock was held for 30 s, because a stray SIGCONT undid a pause. A slow pause or kill would do the same.
- **Fix:** A host answers on virtual threads.
- **Test:** `ShowcaseTest`.
