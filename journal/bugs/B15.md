# B15: Load, or a pause of a second, puts honest authorities on standby

State: fixed in version 3; versions 1 and 2 make no new ballots

- **Found by:** a model, reading the project's own journal, and as the review of casting
- **How it showed:** With seven authorities on one core, 15% to 33% of ballots had a standby slot. In the simulator one pause of 700 ms gave 479.
- **Cause:** An authority was silent once it was 0.6 s behind the others, or 2.5 s while there was a line, or had turned one frame away.
- **Fix:** One limit of 7 s on what an authority owes. A frame that is turned away, dropped or timed out is still owed. Only a port that refuses connections, or a garbled reply, counts at once. The limit is the longest that fits within the 8 s of a frame and of a fetch.
- **Test:** `ShortPauseTest.aPauseOfThreeSecondsPutsNoSlotOnStandby` and `DetectorTest.aServerThatFailsEveryFrameIsNamedAtOnceOnlyIfItIsDown`. With the old limit the first found 302 slots, and with every failure counted at once the second named it after 50 ms. The independent check's `overload` was not rerun.
- **Cost:** In the simulator's `paused`, the p99 from Cast as three authorities fall silent is 2.8 s, against 1.0 s. A liar that answers just in time adds up to 7 s to each ballot. Three such liars cut a burst of a minute from 80% to 68% of capacity.
- **Still open:** An authority that is lastingly slower than the line goes on standby though it has not failed, against the promise. `ShortPauseTest.anAuthorityThatStaysSlowerThanTheLine...` is expected to fail. No rule can keep both this promise and the peak rate with three liars: a liar can answer exactly as the slow one does, so a line that waits for one waits for the other. In `one-core`, where servers have a seventh of a core and stall for up to 4 s, 19,591 ballots had 777 such slots.
- **Tried and failed:** Shorter limits, in `one-core`: 2.5 s gave 15,439 slots and the last answer at 155 s, and 5 s gave 3,561 and 213 s, against 777 and 105 s. The review of casting built a gate that waits: it gave no slots, but three liars cut a burst from 72% of capacity to 18%, and the planned peak needs 34%.
- **Version 3:** A missing mask becomes an escrow slot, which is as secret as a fresh one, so leaving a slow authority out breaks no promise. See [lingering](../lingering.md). `LingeringTest.anAuthorityThatStaysSlowerThanTheLineHoldsUpNoOtherSealer` is this case, and passes.
- **See also:** [What old formats keep](../what-old-formats-keep.md).
- **Ended:** [The casting of versions 1 and 2 was deleted](../no-new-old-ballots.md), and with it the rule and the tests of version 2 that this page names.
