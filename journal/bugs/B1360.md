# B1360: An unquoted `1,200` is read as the weight 1

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** In a CSV list whose last column is empty, `1,200` gave her one vote, with no warning. An unquoted comma in her name gave her the number in the column before as her weight.
- **Cause:** A row with more cells than the header was refused only if those cells held something.
- **Fix:** Such a row is refused whenever a stray separator could explain it with another weight: that is, when a number follows her weight within as many cells as the row has to spare. Where other rows are shorter, a weight that reads as thousands with its next cell is refused too. That case was found by a tester of the fix.
- **Test:** `CensusTest.aStraySeparatorGivesNobodyAnotherWeight`, seen failing, and `norDoesItBeforeAColumnOfNumbers`.
- **Cost:** A list that can be read in two ways must be saved again: [B1600](B1600.md).
