# B1043: Spoilt papers are in no result, so its figures do not add up

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Of 12 papers, 7 were spoilt. The result had 12 ballots, 3 yes, 2 no and a `cast` of 5. Before the paper count, the page did not mark its turnout as online only, nor its figures as weighted. Nothing said that a question went to one section. `sections.csv` named only the online group.
- **Cause:** `PaperResult.of` kept only the valid weight.
- **Fix:** `QuestionCount` has `spoilt`, and every view shows it. The signed file is unchanged. The other figures are marked, and `sections.csv` has `paper_group`.
- **Test:** `ResultPageTest.aSpoiltPaperIsInTheWeightCast`. `every-view.test.ts` compares every view of random elections with a count of its own.
- **Cost:** With paper, each CSV file has one more column, at its end.
