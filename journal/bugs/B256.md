# B256: A replica that catches up waits out a long time-out for a dead peer or a lost question

State: fixed

- **Found by:** the simulator, in 7 of about 22,500 new seeds with short stretches. Four were traced.
- **How it showed:** A quorum needed a replica that was behind, and nothing was certified for over 3 s after the faults had ended.
- **Cause:** It asked for stretches once, and waited for a time-out that earlier faults had doubled. Its source had died, or the question was lost. For a damaged stretch it still asked dead peers in turn, which the fix of [B152](B152.md) had missed.
- **Fix:** It repeats the question twice a second, and leaves a source that is no longer heard if another holder is. A source does not send an answer again while it is on its way, and a second copy of one raises no further question.
- **Test:** Four tests of `StretchExchangeTest` failed, and so did the four seeds in `SimulatorTest.aLongTimeoutIsNotWaitedOutForStretches`. The fix changes those seeds' runs, so the [new seeds](../simulator.md#after-the-fixes-to-040) say more. `StretchesUnderWayTest` holds the source's rule. It was not shown on real nodes.
- **Cost:** A source reads a slow answer from its disk again twice a second. Not measured.
- **Tried and failed:** Lengthening the time-out only after a late answer was weighed and dropped: until the first came, questions to every peer would share a thin link.
