# B353: Letters mix two addresses of the first list

State: fixed

- **Found by:** a model, as the fifth tester of the clients.
- **How it showed:** The first list had `Address`, `Town` and `Postcode` twice, and each letter went to all six cells.
- **Cause:** The check of [B247](B247.md) was only for later lists.
- **Fix:** `mail letters` stops at a numbered second town or postcode, until `--address` names one address. That also covers codes that are out already, and lists that number their own headings.
- **Test:** `LettersTest.oneOfTwoAddressesUnderTheSameHeadingsMustBeNamed` threw nothing before. The first reproduction now exits with 0.
- **Cost:** `ZIP` beside `ZIP+4` needs `--address`. `Address` twice with no town is still read as two lines.
