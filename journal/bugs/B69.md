# B69: With a threshold of half or less, the others close over a signed extension

State: fixed for new elections; open in those that were signed with such a threshold

- **Found by:** a model, as the tester of the count
- **How it showed:** Two of four signed a later time during an outage. The other two came back 10 s before them, and closed the
  election.
- **Cause:** A close and an extension each need t signers, and the two sets need not meet if 2t is at most n.
- **Fix:** Once the close is due, a counter asks the others for their signatures, and gives silent ones 30 s.
  `extend` says how many must sign before the others can no longer close.
  Counters also list every signature that they hold. Before, they left out those on a time that was neither agreed nor their own, so signatures that
  had reached different counters never met. `LaterDeadlinesTest.signaturesThatReachedDifferentCountersMeet` signed the close then.
  No new election can have such a threshold: the election file is refused wherever it is read, and so is an unsigned definition, by `table`, `sign` and `join`.
- **What is left:** In an election that was signed with one: signers whose counters stay away for longer, and whose commands reached no counter that answers in time.
- **Why no fix is possible:** Take two runs with 2 of 4. In the first, authorities 1 and 2 crash for good before the deadline. In the
  second they sign a later time while no node is in their reach, and stay away. No message of theirs arrives in either, so
  authorities 3 and 4 and the board do the same in both. In the first, P14 and P55 demand that they close. So they close in the second.
  A fix would break P14, or the part of P56 by which `extend` needs no node to be up.
- **Test:** `LaterDeadlinesTest.afterARestartItHearsTheOtherCountersBeforeItSignsTheClose`, which failed before, and
  `ExtendingTest.withALowThresholdItSaysThatTheOthersCanClose`. `ElectionFileTest.aThresholdOfHalfOrLessIsRefusedWithTheReason` failed before, as nothing was refused.
  `ExtendingTest.withALowThresholdTheOthersCloseIfItsSignersStayDown` shows that an old election still ends. The first reproduction exited with 0 after the first fix.
  `withALowThresholdASignedExtensionHoldsThoughItsSignersStayDown` is the same run, and is expected to fail.
- **Cost:** As for [B142](B142.md).
- **Tried and failed:** Built, and taken out: a counter signs only once n - t + 1 authorities are willing, which needs no change to
  the log's format. The old deadline's close then no longer came. But with 2 of 7 up and no extension at all, the election had not
  closed after 90 s, and by that rule it never would.
- **See also:** [What old formats keep](../what-old-formats-keep.md).
