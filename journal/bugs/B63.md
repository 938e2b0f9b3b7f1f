# B63: `--list` and `--only` guess their columns

State: fixed

- **Found by:** a model, as the tester of the organiser's tools.
- **How it showed:** A row number was taken for a card number, so Ada got Cy's code. A clerk's address was taken for the members'.
- **Cause:** The registrar's file did not keep the roll's columns, an address column was guessed from its content, and the report named nobody.
- **Fix:** Format 3 of the file keeps the columns, and `LaterList` reads by them. It refuses a heading that meant something else in the first list, a vague one with nothing to confirm it, a row with another member's name, and a new column of addresses. Older files and `--only`, which has no registrar's file, know the other columns, which is enough for those doubts. The report names each member and each change.
- **Test:** `WhoIsMeantTest`: `aListIsReadByTheColumnsOfTheRoll`, `anAddressIsNeverGuessedAndEachChangeIsShown` and `onlyGivesNobodyAnotherMembersLetter`. All failed before. Both first reproductions pass.
- **Cost:** `--list` reads the registrar's file twice. Not timed. A changed name needs `--keep-line`.
