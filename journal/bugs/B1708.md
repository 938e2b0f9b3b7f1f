# B1708: A restore gets no entries from counters that have moved

State: fixed

- **Found by:** a model, as a tester of the fix of [B1550](B1550.md), before its release.
- **How it showed:** Every authority had moved by a notice that the restoring folder lacked. The restore was refused as if ballots were lost.
- **Cause:** It asked for the entries before any answer had brought the notices.
- **Fix:** An export and a restore first ask every node for its notices.
- **Test:** `LastEntriesTest.aCounterThatHasMovedIsFoundByTheNoticeThatAReplicaHas`.
- **Cost:** A node that hangs adds 4 s.
