# B1545: After a migration, a member's id says that she has no code, but her first one votes

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Release 7191dd6e had missed her ([B900](B900.md)), she was added again, and that code was revoked. After the upgrade `roll revoke` of her id said "revoked already", and her first code voted.
- **Cause:** Her first code stood under `ID (first code)`, which was named only while both had codes.
- **Fix:** Once no second code has her id, it counts as given up for the other. So `lookup` and the desk say so, and commands refuse it and name the other. Giving her the id back would have let a repeated `revoke` take her only code.
- **Test:** `SecondCodesTest.onceTheSecondIsRevokedHerIdLeadsToHerFirstCode`.
- **Cost:** None.
