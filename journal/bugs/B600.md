# B600: A replica that has lagged can wait over 10 s to ask again for a block

State: fixed

- **Found by:** the simulator, in seeds 20,005,119, 20,006,238 and 20,009,566, at the commit "Overlap rounds, let stand-ins lead, and send acks to the leaders".
- **How it showed:** One replica had not caught up 10 s after the faults had ended. The others went on, and nothing was lost.
- **Cause:** A fetch waits half a time-out for its answer, and that wait was fixed when the question left. The time-out is six median waits for a notarization. By reading, a replica that had heard proposals but no votes took its own lag for many such waits at once.
  Release 0.5.0 has both rules too.
- **Fix:** The wait follows the time-out as it shrinks. That alone mends all three seeds. Rounds that a replica never entered also give no sample now.
- **Test:** `FetcherTest.aTimeoutThatHasShrunkSinceTheQuestionIsNotWaitedOut`.
- **Cost:** None.
