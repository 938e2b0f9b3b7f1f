# B1600: In rows of one length, an unquoted `1,200` is read as the weight 1

State: fixed

- **Found by:** a model, while fixing [B1360](B1360.md).
- **How it showed:** Under `id,Shares,Notes`, the rows `1,5,` and `2,1,200` gave the second member one share and the note 200, with no word. The lists of `roll add`, `correct` and `convert` did so in rows of any length.
- **Cause:** Such a row was suspect only if one near the top was shorter. Later lists had no check.
- **Fix:** `Member` gives no weight that reads as thousands with its next cells, as `1,200` or `1,20,000`, whatever the other rows hold. A quote, a space or another separator between the two settles it. Every list's weights are read there.
- **Test:** `CensusTest.norDoesItInARowOfTheRightLength` and `SectionRollTest.aLaterListGivesNobodyAPartOfHerWeight`, both seen failing.
- **Cost:** A sound list with the same bytes is refused too: [B1745](B1745.md).
