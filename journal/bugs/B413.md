# B413: Postal corrections in a file of codes are missed, or block a new code

State: fixed

- **Found by:** a model, as the tester of the help desk's fixes.
- **How it showed:** `roll add` gave a second code at a corrected street. A postcode alone let the old street into a new file of codes, and so did two numbers that had changed places. A member whose street was deleted could get no file of codes without one.
- **Cause:** The fix of [B359](B359.md) took any part for the whole address, and hashed its words in sorted order. `add` did not read those hashes.
- **Fix:** `add` stops at a namesake where one's letter went elsewhere and the other has a postal address. Only a whole address settles the doubt, or one that a letter had. The hash keeps the order of words. With an e-mail address, an outdated postal one is dropped. `lookup` still does not find her by a corrected postal address, and the manual no longer says so.
- **Test:** Four tests of `CorrectedAddressTest`, from `aNamesakeOfOneWhoseLetterWentElsewhereIsADoubt` on, failed before. `correctionsThatOnlyLettersWentByCountToo` took a town alone for an address, and now gives all of it. The first reproduction passes.
- **Cost:** A true namesake needs `--another-person`. No release wrote the earlier hash.
