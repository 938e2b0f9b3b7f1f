# B2960: The scrutineer's report calls a forecast the longest wait, and leaves outages out of it

State: fixed as far as servers can know; the rest is [a limit](../../docs/limits.md#when-things-fail)

- **Found by:** a model, comparing the report with a crowd's own record. It is in release 0.7.0.
- **How it showed:** "The longest waits" gave 18 s where a member had waited 38 s. After every authority had been killed and started again, it gave 11 s for 55 s. In crowds it gave up to 38% too much.
  `quorate report --check` printed the figures without the page's note that they are estimates.
- **Cause:** The figure was the middle authority's forecast at one moment, and no member's wait. Servers that are down or have just started quote nothing, so an outage could be missing altogether. [The journal](../control-room.md#the-reports-waits) has each part that it misses.
- **Fix:** The report tells delays: how long each lasted, and an estimate that is at least as long as any outage in it. A break shorter than a device's longest gap between tries does not end a delay.
  The page, the command and the control room say that these are no member's waits. The report's figures are now of version 2, and those of version 1 still pass the check.
- **Test:** `HistoryTest`, `ScrutinyPageTest` and `FrozenDeskTest`.
