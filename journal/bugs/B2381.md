# B2381: A generator with no file left is reported to use more cores than its machine has

State: fixed

- **Found by:** the run of [B2380](B2380.md), in which a generator had "8.39 cores" on a machine of 4.
- **Cause:** With no file left, a process could not read `/proc`, and took its totals to be zero. The next second was then charged with all since its start. Bytes sent and the cores' shares went wrong in the same way.
- **Fix:** A process asks the JVM for its own CPU time. The tracer keeps each process's highest total, and drops a reading of the machine that lacks a part.
- **Test:** `TracerTest`, which failed before.
