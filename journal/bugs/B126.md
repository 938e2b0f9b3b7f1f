# B126: One honest authority's fast clock opens the election early

State: fixed

- **Found by:** a model, as the tester of the fixes to the page
- **How it showed:** With one of seven clocks an hour fast, 7 of 10 members got receipts half an hour before the opening.
- **Cause:** The fix of B16 had every server give masks at any time, so one sealer's clock decided.
- **Fix:** Before its own opening a server gives masks only once t other authorities have ordered some, which each does from its own opening on. A slow clock learns that from their trials within about 2 s, and its refusals are only a debt for 7 s (B15), so it goes on no standby.
- **Test:** `LineTest.aServerGivesMasksBeforeItsOwnOpeningOnlyOnceFourOthersHaveOpened`. It was not run before the fix, when the test that it replaces asserted 200 for the first of its frames. The first reproduction passes: nobody had a receipt. But 7 of 10 had not yet been told to come back after 15 s, since the fast sealer holds them first.
- **Cost:** A ballot that is begun in the first 2 s can wait for an authority whose clock is slow.
