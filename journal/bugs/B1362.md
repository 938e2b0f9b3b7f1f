# B1362: A late member's `% Shares` becomes her weight

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** In a roll with `Shares` and `% Shares`, which [B1127](B1127.md) had just allowed, `roll add` with both columns gave her the percentage as her weight. A list with both headings was refused.
- **Cause:** The register calls the second column `% Shares 2`, so the typed heading matched the first.
- **Fix:** A typed heading with punctuation finds its numbered column. At first any heading did, so `Address` went into `Address 2` beside `Address*`, as a tester found. Two headings for one column are refused.
- **Test:** `DetailsTest.theColumnOfWeightsKeepsItsHeadingBesideOneLikeIt`.
- **Cost:** None.
