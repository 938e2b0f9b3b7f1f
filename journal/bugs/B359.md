# B359: An address that was corrected for a letter is forgotten

State: fixed

- **Found by:** a model, as the fifth tester of the clients.
- **How it showed:** A wrong e-mail address was deleted in the file of codes, and `mail letters` was run. Her next code was mailed to the deleted address. Likewise her next letter went to a street that had been corrected.
- **Cause:** Only `mail send` noted addresses, and only those for e-mail.
- **Fix:** `mail letters` notes both addresses of each letter. The help desk holds the postal one against its record as it does the other, and `--out` stops until it is given.
- **Test:** `CorrectedAddressTest.correctionsThatOnlyLettersWentByCountToo` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** `mail letters` reads the list once more, and writes `mail.addresses` beside it. Not measured. A postal address under headings that only `--address` names is not noted.
