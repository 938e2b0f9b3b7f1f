# B64: `--list` and `--only` drop every warning

State: fixed

- **Found by:** a model, as the tester of the organiser's tools.
- **How it showed:** A workbook was filtered to show one member. `roll revoke --list` revoked all ten.
- **Cause:** The warnings were thrown away, and `--only` was not checked at all.
- **Fix:** Both get the first list's checks. A hidden row, a rounded id or a missing value for a name is refused unless `--keep-line` names it. Other warnings are printed.
- **Test:** `WhoIsMeantTest.aHiddenRowStopsTheCommandAndOtherWarningsAreShown` exited with 0 before. The first reproduction passes.
- **Cost:** None.
