# B1542: A replacement that is logged just after the deadline leaves her no code that can vote

State: a limit remains

- **Found by:** a model, reading the fix of [B907](B907.md).
- **How it showed:** A replacement was posted a second before the deadline, and logged after it. Her old code was revoked, so a ballot that she had open could not finish in the grace period, and the new one came too late. The command names her, and exits with 1 ([B1206](B1206.md)).
- **Cause:** The registrar reads the clock before she posts, and the board orders the entry later.
- **Fix:** A code that an amendment activated may begin a ballot throughout the grace period. So a change that was asked for in time is finished until then, and the registrar is told that the member must vote at once. If voting ends first, no code is printed. `replace`, `add`, `lookup`, `waiting` and the desk then say that she was left with no code. `lookup` used to advise `roll replace`, which could not help.
- **Test:** `LateCodesTest`.
- **What remains:** The same race, at the end of the grace period. No rule can prevent it, unless no code is ever replaced. Take any moment at which a replacement may be posted, and any moment before the deadline at which it may be logged. In one run her mail then comes in time. In another, the same up to that entry, it comes after the deadline. Nobody can tell the two apart when the entry is logged, so an earlier last moment, at the registrar or at the replicas, only moves the case. It would also turn away members whose new codes come in time. Nor can her old code stay good or come back: it may be stolen, and the command has confirmed that it cannot vote. An extension makes her new code good.
- **Lists:** Near the deadline a list goes in groups of 32, not 256, so that the end of voting overtakes few changes that are under way. Its codes go out only after its last group, though. So a list that takes the whole grace period leaves the members of its earlier groups with no code too.
