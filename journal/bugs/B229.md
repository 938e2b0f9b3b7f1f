# B229: Status exits with 1 for a finished count that everyone can read

State: fixed

- **Found by:** the independent check, in `deadline-outages-1`
- **How it showed:** After the count two of four replicas failed. Readers and members still got the log, the result and their look-ups, and `status` said "The board needs 3 replicas and has 0 ready".
- **Cause:** It asked for a quorum in every phase, and a closed board needs one only until it has logged enough openings.
- **Fix:** With t right openings, one worker that serves its head is enough. `status` asks for that head, since a worker that started with no quorum serves none.
- **Test:** `StatusProbeTest.aFinishedCountNeedsNoQuorumWhileItsRecordIsServed` failed with that message. `deadline-outages-1` now passes.
- **Cost:** One more question, in that case only.
