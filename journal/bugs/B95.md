# B95: `WalkThroughTest` signals a process id that is free

State: fixed

- **Found by:** a model, in the design review and a run of CI.
- **How it showed:** An authority of another part of the tests exited with 143.
- **Cause:** `jobs -p` also lists a job that has ended, whose id may be another process's by then.
- **Fix:** `jobs -pr`, there and in two scripts. A drill's script for a host checks that each process is still its child. Each test JVM and each part has a time limit too.
- **Test:** `WalkThroughTest.onlyJobsThatStillRunAreStopped` saw the ended job signalled before.
- **Cost:** None.
