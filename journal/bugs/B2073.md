# B2073: The result claims secrecy, and shows a vote

State: fixed

- **Found by:** a model, as a tester of 0.6.0.
- **How it showed:** One member of a section voted on its seat. The report said that sections were merged "to keep ballots secret", and printed her choice below.
- **Cause:** Merging hides only answers that other sections share. The words spoke of its aim, and nothing looked at what each table holds.
- **Fix:** The note says what merging does not hide. `FewBallots` marks each table in which some weight has too few ballots, from the ballots of each band. The summary warns of such questions before the set-up, and a refusal names them all.
- **Test:** `FewBallotsTest`, `ResultPageTest.theReportClaimsNoSecrecyAndMarksEachTableWithFewBallots`, `SectionTablesTest.eachQuestionThatFewCanAnswerIsNamedBeforeTheSetUp`, and `every-view.test.ts`, which counts the marks of random elections for itself.
- **Not done:** leaving such figures out. The record opens them to anyone, so the report would only seem secret.
- **Limit:** The authorities publish a group's weight cast, and not its ballots of each weight. What the site's page says then is in [B2100](B2100.md).
