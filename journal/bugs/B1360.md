# B1360: An unquoted `1,200` is read as the weight 1

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** In a CSV list whose last column is empty, `1,200` gave her one vote, with no warning. An unquoted comma in her name gave her the number in the column before as her weight.
- **Cause:** A row with more cells than the header was refused only if those cells held something.
- **Fix:** Such a row is refused whenever a stray separator could explain it with another weight: that is, when a number follows her weight within as many cells as the row has to spare. [B1600](B1600.md) has the rule for other rows.
- **Test:** `CensusTest.aStraySeparatorGivesNobodyAnotherWeight`, seen failing, and `norDoesItBeforeAColumnOfNumbers`.
- **Cost:** A list that can be read in two ways must be saved again: [B1745](B1745.md).
