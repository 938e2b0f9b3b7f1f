# B246: A revoked member whose address was corrected gets two live codes

State: fixed

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** Her address was corrected in the file of codes. She was revoked, added under a new id with that address, and then added under the old one.
- **Cause:** `revoke` drops an outdated address, and `add` never held the returning member's own hashes against other members' addresses.
- **Fix:** It does so, for every member and every row of the list with her name.
- **Test:** `CorrectedAddressTest.oneWhoComesBackIsKnownByTheAddressThatHerCodeWentTo` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** Not measured. Hashes are salted by the code, so two records that each have that address only as a correction are not matched.
