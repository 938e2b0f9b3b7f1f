# B750: A late member whose house number has a column of its own is not seen to be on the roll

State: fixed, and never released

- **Found by:** a model, putting back a case that a test had lost
- **How it showed:** "Al, 1, Ash Rd" was added with no doubt, though "Al, 1 Ash Rd" was a member. Release 0.5.0 refused him.
- **Cause:** Later lists now take the roll's headings, so the number came under "Address 1". Only a column headed as a house was joined to a street.
- **Fix:** Each line of an address is also read together with the next.
- **Test:** `OneCodeEachTest.aMemberIsKnownByHerAddressInAnyOfTheRowsColumns` failed before.
- **Cost:** One more key in the register's index for a member whose address has two lines.
