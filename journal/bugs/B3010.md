# B3010: An authority that reaches no board says that it is ready for its first 3 s

State: open

- **Found by:** a model, in [a check of the promises](../independent-check.md#the-promises-checked-again-after-070) on standing hosts.
- **How it showed:** A sleeping vote woke on a host that had been cut off for 6 s. Its authority answered `/health` with 200 and `ok` 1.7 s later, and logged that it was not ready after 2.9 s. No ballot was lost, and no member got a wrong answer.
- **To see it:** Start one authority with no replica running, and ask for `/health` every 50 ms. In three starts of three it said `ok` for 2.8 s, and then `cut_off`.
- **Cause:** By reading, `ProbeWatch` sets `provenAt` to the time of its own start, as if a probe had just got through.
- **Test:** `FirstProbeTest`, which is marked as expected to fail.
- **Next:** Say `starting` until the first probe or those 3 s. Everything that waits for a node to start reads this answer, so each needs a look.
