# B1609: With many ties at a large weight, `paper sign` searches for minutes

State: fixed

- **Found by:** a model, as a tester of the fix of [B1243](B1243.md).
- **How it showed:** Twelve options, 11 nearly cyclic ballots and three papers all weighed 1,000. The command was stopped after four minutes.
- **Cause:** The ties need equal strengths, which are rare among all the totals that so much weight allows.
- **Fix:** The search also takes turns in units of the figures' common factor.
- **Test:** `StandInVotesTest.manyTiesAtOneLargeWeightAreFoundAmongItsMultiples`.
- **Cost:** Where that factor does not help, up to twice the turns.
