# B2074: A printed page of the result does not say whose figures it holds

State: fixed

- **Found by:** a model, as a tester of 0.6.0.
- **How it showed:** A page opened with "Yes 1, No 2,401", a group's figures, for a question that was tied. Zeros for every candidate stood above the declaration. Weights were printed as people who abstained and as spoilt papers. A note said that fewer than ten papers came, under a heading that counted more.
- **Cause:** Only a heading, often pages earlier, said whose the tables were. The declaration came last, and a channel listed questions that none of its ballots held.
- **Fix:** The head of each table, which a browser repeats, names the ballots and the unit, and holds any warning. The title is in each page's margin. The declaration follows the totals. The report, letters, paper sheets and preview are now Mustache templates, which escape every value but the style sheet.
- **Test:** `ResultPageTest.everyTableSaysWhoseFiguresItHoldsAndInWhichUnit`. A model also looked at Chromium's PDFs of the random elections.
