# B199: Ditto marks on both sides of the id lose members

State: fixed

- **Found by:** a model, as the second tester of the fixes to the page.
- **How it showed:** Two rows became one, with a name for its id.
- **Cause:** The check unfolded the row and compared ids, but the marks had shifted the id too.
- **Fix:** A ditto mark is a quote that is a cell by itself. So the text between two begins and ends with a separator or a line break, and any such cell is refused. That replaces B183's second way of unfolding.
- **Test:** `NobodyDroppedTest.aSpoiledListIsRefused[DITTO_MARKS]`, now with the marks in any columns, failed before. The first reproduction now exits with 0.
- **Cost:** A real cell of that form, such as a lone comma, needs `--keep-line`.
