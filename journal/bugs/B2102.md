# B2102: The report calls the whole a part, and a part the whole

State: fixed

- **Found by:** a model, trying the product as a new user would.
- **How it showed:** With all sections merged, every total was printed again under "Only a part". One section's own seat was headed "Whole election".
- **Cause:** A head depended on where its table stood, and not on whose ballots it held.
- **Fix:** A group that has every ballot keeps its heading and its note on merging, and has no tables. A total names the sections that were asked, unless all were.
- **Test:** `ResultPageTest.aGroupOfAllBallotsDoesNotRepeatTheTotalsAsAPart` and `aSectionsOwnQuestionIsHeadedWithItsName`.
- **Cost:** None.
