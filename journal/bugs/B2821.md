# B2821: A slow authority that only some sealers excused sent a crowd to helpers

State: fixed

- **Found by:** a model, tracing the slowest members of `quorate crowd --small tight-restarts`.
- **How it showed:** With three sites 950 ms late, the p99 of the worst 5 s was 17 and 26 s in two seeds of four. With sites that restart in turn it was up to 5.3 s. Nobody was lost.
- **Cause:** A sealer with no line gave up on a note at 500 ms, while servers that had had a line named its author only at 1 s. So her notes had too few witnesses, and she asked helpers in turn. Their work kept the lines up.
- **Fix:** A sealer that lacks witnesses waits as long as a server with a line would, if that authority is giving notes. [The journal](../lingering.md#sealers-that-disagree) has the figures.
- **Test:** `LingerRuleTest.oneThatIsSlowAtItsWorkIsAwaitedAsLongAsACrowdedServerWould` and `LingeringTest.threeSitesThatAreNearlyASecondLateSendNoCrowdToHelpers`.
