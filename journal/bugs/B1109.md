# B1109: In an election of version 2 a member's fourth ballot leaks, and in version 1 her second

State: partly fixed

- **Found by:** a model, reading the threat model.
- **How it showed:** Ballots of hers that share standby slots let fewer authorities than the threshold learn which answers she changed. [The threat model](../../docs/threat-model.md) has the conditions.
- **Cause:** Those formats give her the same standby masks in every ballot. Version 3 has none.
- **Fix:** In version 2 too, a client now looks her up just before it posts a ballot with a standby slot. Before, devices that had all been opened before her first ballot was logged each posted their own.
- **Still open:** Ballots that leave her devices while the board shows none of hers. [No client alone can prevent that](../what-old-formats-keep.md) and still let her vote after a lost device. Only a store that the sequencers agree on and repair could, and it has not been built.
- **Test:** `HomeTest.sheLooksHerselfUpAgainBeforePostingStandbySlots`. `SecondBallotTest.aBallotThatNeverReachedTheBoardShowsNothingOfHerNext` is expected to fail.
- **Cost:** In an election of version 2, while an authority is on standby, each post first asks f + 1 replicas. A member must then reach those herself. It was not timed.
- **Model-reviewed:** That no client alone can prevent it holds. That only the sequencers' store could is not shown: it is the one of four designs in which no fault was found. So a fix is left to try.
