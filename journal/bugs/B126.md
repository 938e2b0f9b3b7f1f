# B126: One honest authority's fast clock opens the election early

State: fixed

- **Found by:** a model, as the tester of the fixes to the page
- **How it showed:** With one of seven clocks an hour fast, 7 of 10 members got receipts half an hour before the opening.
- **Cause:** The fix of B16 had every server give masks at any time, so one sealer's clock decided.
- **Fix:** Before its own opening a server gives masks only while t other authorities have opened (B144). A slow clock learns that from their probes, and its refusals are only a debt for 7 s (B15), so it goes on no standby.
- **Test:** `LineTest.aServerGivesMasksBeforeItsOwnOpeningOnlyWhileFourOthersHaveOpened`, which gets 200 for 410 when the fix is taken out. The first reproduction passes: nobody had a receipt. But 7 of 10 had not yet been told to come back after 15 s, since the fast sealer holds them first.
- **Cost:** With three authorities down, a fourth whose clock is slow opens only by that clock. Three others' word cannot be enough, since three may lie.
