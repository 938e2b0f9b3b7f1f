# B1546: After a migration, her first code is mailed to an address that was corrected

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** She had been missed and added again ([B900](B900.md)). `roll correct` of her id exited with 0, and `mail send` sent her first code to the old address.
- **Cause:** The correction reached only the second code's row.
- **Fix:** If she was added again under her id and name, her newer details hold for both rows, also those that the earlier release was given. `roll correct` names the pair too.
- **Test:** `SecondCodesTest.anAddressThatIsGivenUnderHerIdHoldsForHerFirstCodeToo`.
- **Cost:** None.
