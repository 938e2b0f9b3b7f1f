# B1633: After the migration her first code is mailed to an address that was corrected

State: fixed, and never released

- **Found by:** a model, as a tester of the upgrade. It takes a member whom [B900](B900.md) hid, and who was added again under her id.
- **How it showed:** `roll correct` took her new address, and `mail send` mailed her first code to the old one.
- **Cause:** Each of her two rows had its own address.
- **Fix:** `FirstCodes` puts a new address into both rows, and one that was corrected before the upgrade too. Rows with different names are two people, and stay apart.
- **Test:** `FrozenRegistrarTest.aNewAddressHoldsForBothOfHerCodes`, seen failing, and `anotherPersonWhoWasGivenHerIdKeepsHerOwnAddress`.
- **Cost:** None.
