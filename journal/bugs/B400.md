# B400: A saved head that cannot be synced stops a start

State: fixed

- **Found by:** the full test run, after the fix of [B316](B316.md).
- **How it showed:** `BadSectorTest` failed: a worker did not start.
- **Cause:** That fix synced the file outside the code that moves a bad file to sound sectors.
- **Fix:** The sync is part of that read, so a file that fails either is written anew.
- **Test:** `BadSectorTest.aReplicaStartsAndTakesBallots`, unchanged.
- **Cost:** None.
