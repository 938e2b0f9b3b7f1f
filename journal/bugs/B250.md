# B250: An address that is corrected after her code gave way is lost

State: fixed

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** She was revoked, or her code was replaced. Her row in the old file of codes was then corrected and mailed. Her next code was written with the old address, and `roll lookup` said that a code had been mailed to the new one.
- **Cause:** `MailedAddresses.outdates` looked only at her current code, or the one before a held change.
- **Fix:** The register notes, by an `addressed` line, each change that types or changes her address. A correction under any code that she has had since then outdates it. `lookup` says that a file of codes had the address.
- **Test:** `CorrectedAddressTest.aCorrectionCountsOnceHerCodeHasGivenWay` found the old address in `roll waiting` before. The first reproduction now exits with 0.
- **Cost:** One more line and sync for such a change. Nothing orders a correction and a typed address, so the typed one wins over the rows of her earlier codes.
