# B660: `result.csv` gives a section's question the whole election's turnout

State: fixed, and never released

- **Found by:** a model, as a new user
- **How it showed:** The North's question had 13 ballots of 19 members, where the North had cast 4 of 5. Scores and rankings were said to be decided by `plurality`.
- **Cause:** The file's columns were older than sections and counting methods, and nothing told it who was asked a question.
- **Fix:** A question's result names its sections, and the two columns add up those. `majority` names the method.
- **Test:** `WalkThroughTest.theFederationsGuideGivesTheTotalsThatItStates` checks the turnout. It was not run before the fix. The method's name has no test.
- **Cost:** None.
