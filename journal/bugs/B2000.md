# B2000: The copy of the secret that the manual asked for gives every member's code

State: fixed

- **Found by:** a model, following the returning officer's guide as a new user.
- **How it showed:** The guide had her back up the election's folder after the set-up. `roll issue` on that copy of `roll.secret` wrote the very same file of codes, at any later time. So whoever found the copy could vote for anyone who had not.
- **Cause:** Until `roll issue` the file is a seed, from which every code follows. `roll issue` overwrites it, and cannot reach a copy. The manual asked for a plain copy, and the browser's guide never said to delete it.
- **Fix:** The manual asks for one copy, by `roll backup`, after the codes are made. That command now encrypts every copy, of a seed or of a register. A register's copy needs that too, since it is no longer kept level and so keeps the spares that go out later.
- **Test:** `RegisterBackupTest.whoeverFindsItGetsNoSpareNoKeyAndNoName` and `norDoesACopyOfTheSeedGiveAnyCode`.
- **Not built:** Having `roll issue` refuse an old seed once the election has begun. A thief would run another program. A copy that she makes by hand, or a snapshot of her disk from before `roll issue`, still holds the seed unless the file has a passphrase.
