# B238: A member whose address was corrected can be added again

State: fixed

- **Found by:** a model, as the third tester of the clients.
- **How it showed:** Her address was corrected in the file of codes. `roll lookup` did not find it, and `roll add` with her name and that address gave her a second vote.
- **Cause:** Both knew only the address in the registrar's file.
- **Fix:** Both also try the address against the hashes in `mail.addresses`, for every code that she has had.
- **Test:** `CorrectedAddressTest.sheIsKnownByTheAddressThatHerCodeWentTo` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** `add` reads the registrar's file once more, with a hash for each mailed member. Not measured.
