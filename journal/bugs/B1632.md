# B1632: After the migration her id has "no code", though her first code votes

State: fixed, and never released

- **Found by:** a model, as a tester of the upgrade. It takes a member whom [B900](B900.md) hid, and who was added again under her id.
- **How it showed:** Her second code had been revoked. `roll lookup` said that she had none, and `roll revoke` exited with 0. Her first code then voted.
- **Cause:** Her first row has another id, and was named only while both rows had codes.
- **Fix:** Once the second code is revoked, her id counts as given up for the first row's. Commands and the desk then name that one, as after any change of id. She does not get her id back by itself, since a repeated `roll revoke` would then take both codes.
- **Test:** `FrozenRegistrarTest.onceHerSecondCodeIsRevokedHerIdLeadsToHerFirst`, seen failing.
- **Cost:** None.
