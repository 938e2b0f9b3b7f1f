# B652: An address edited in an older file of codes is mailed unnoticed

State: fixed

- **Found by:** a model, reading the code before release.
- **How it showed:** The register kept the old address, so her next code would go there.
- **Cause:** A file without `address_check` got only a warning.
- **Fix:** It is refused. `roll correct --codes` adds the checks from the register, so an edited row is then refused too.
- **Test:** `CorrectedAddressTest.anEarlierReleasesFileIsMailedOnlyOnceItAgreesWithTheRegister`.
- **Cost:** One more command after an upgrade.
