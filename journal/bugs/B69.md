# B69: With a threshold of half or less, the others close over a signed extension

State: partly fixed

- **Found by:** a model, as the tester of the count
- **How it showed:** Two of four signed a later time during an outage. The other two came back 10 s before them, and closed the
  election.
- **Cause:** A close and an extension each need t signers, and the two sets need not meet if 2t is at most n.
- **Fix:** After an outage a counter asks the others for their signatures before it signs the close, and gives silent ones 30 s.
  `extend` says how many must sign before the others can no longer close. What is left: signers whose counters stay away for
  longer, and whose commands reached no counter.
- **Test:** `LaterDeadlinesTest.afterARestartItHearsTheOtherCountersBeforeItSignsTheClose`, which failed before, and
  `ExtendingTest.withALowThresholdItSaysThatTheOthersCanClose`. The rest is the expected failure
  `ExtendingTest.withALowThresholdTheExtensionWinsThoughItsSignersStayDown`. The first reproduction now exits with 0.
- **Cost:** As for B68.
- **Tried and failed:** On paper only: a close could need n - t + 1 signers. But to those who are up, signers that stay away look
  like crashed authorities, and t honest ones must be enough for a result. It would also change the log's format.
