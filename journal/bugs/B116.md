# B116: Clean member lists are refused

State: fixed

- **Found by:** a model, as the tester of the help desk's fixes.
- **How it showed:** The fixes of B33 and B66 refused a title such as `Exported,2026-01-05`, an address of two lines in a narrow list, and a list whose members had the cells `Member` and `Email`. Stray quotes still passed where rows leave out their empty cells.
- **Cause:** Anything with a digit was like an id, wherever in a cell it stood.
- **Fix:** A row above the header is held against the members' own format and width. A cell is unfolded, and refused only if it gives two such rows. A row with an id in that column is no rival header.
- **Test:** `NobodyDroppedTest`: `whatOnlyLooksLikeAFaultIsRead` and `strayQuotesShowInRowsThatLeaveOutTheirEmptyCells`. Every case failed before.
- **Cost:** A title such as `Total members:,2`, above rows of three cells with numbers for ids in the second, is still refused. It is just like a member with no address.
