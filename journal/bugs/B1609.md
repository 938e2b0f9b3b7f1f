# B1609: With many ties at a large weight, `paper sign` searches for minutes

State: fixed

- **Found by:** a model, as a tester of the fix of [B1243](B1243.md).
- **How it showed:** Twelve options, 11 nearly cyclic ballots and three papers all weighed 1,000. The command was stopped after four minutes.
- **Cause:** The ties need equal strengths, which are rare among all the totals that so much weight allows.
- **Fix:** At first the search also took turns in units of the figures' common factor. The fix of [B1610](B1610.md) has replaced that.
- **Test:** `StandInVotesTest.manyTiesAtALargeWeightAreFoundSoon`.
- **Cost:** See B1610.
