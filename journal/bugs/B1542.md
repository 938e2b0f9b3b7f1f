# B1542: A replacement that is logged just after the deadline leaves her no code that can vote

State: open

- **Found by:** a model, reading the fix of [B907](B907.md).
- **How it showed:** A replacement was posted a second before the deadline, and logged after it. Her old code was revoked, so a ballot that she had open could not finish in the grace period, and the new one came too late. The command names her, and exits with 1 ([B1206](B1206.md)).
- **Cause:** The registrar reads the clock before she posts, and the board orders the entry later.
- **Test:** `LateCodesTest.aChangeThatIsLoggedAfterTheDeadlineLeavesHerOldCode` is expected to fail.
- **Why it stays:** Nothing was built. The log has no clock, so an entry that a quorum has stored in time can be ordered at any later moment. An earlier last moment, at the registrar or at the replicas, only moves the case: a change can be logged just before it, and its mail can take longer than what is left. It would also turn away members whose new codes come in time. An extension makes her new code good.
