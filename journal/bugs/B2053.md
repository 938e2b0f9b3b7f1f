# B2053: A name that differs by more than its spelling, at a new address, gets a second code

State: fixed

- **Found by:** a model, as a new user, and by reading the fix of [B2052](B2052.md).
- **How it showed:** A member was added again under a new id, with none of her earlier addresses, and no doubt was raised. Her name had a title or a middle name more or less, or a slip. Or one of its words differed in three places, as `Vanderwalsmit` from `van der Wal-Smit`.
- **Cause:** The index had words and their starts. So the guard had to ask for each spelling, and their number grows with each further change.
- **Fix:** The register has [an index of names](../who-has-a-code.md#an-index-of-names), by their letters. It finds every spelling, a name with titles, initials or up to two words more or less, and one with a slip.
- **Test:** `SpellingsTest.norDoesOneWithThreeChangesInAWord` and `norDoesOneWithATitleAWordMoreOrASlip`.
- **Cost:** More strangers are doubted. The decision has the figures.
- **What no rule finds:** A married name, a nickname, two slips, or a slip together with a word more. A rule that reached those would doubt nearly everyone on a large roll. That is among [the limits](../../docs/limits.md).
