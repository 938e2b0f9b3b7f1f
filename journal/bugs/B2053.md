# B2053: A name that differs by more than its spelling, at a new address, gets a second code

State: open

- **Found by:** a model, as a new user, and by reading the fix of [B2052](B2052.md).
- **How it shows:** A member is added again under a new id, with none of her earlier addresses, and no doubt is raised. Her name has a title or a middle name more or less, or a slip. Or one of its words differs in three places, as `Vanderwalsmit` from `van der Wal-Smit`, or in two ways that are not tried together, such as two different marks that count as letters.
- **Cause:** The index has words and their starts. So the guard must ask for each spelling, and their number grows with each further change.
- **Test:** `SpellingsTest.norDoesOneWithThreeChangesInAWord` is expected to fail.
- **Why it stays:** A term for the whole name's `Spellings.key` would find every spelling with one question, but every register's index would have to be built again. No rule tells a name with a word more from another person's.
