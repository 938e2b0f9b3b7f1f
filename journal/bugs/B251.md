# B251: Ditto marks shift the cells of a row that ends with a comma

State: fixed

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** Her town was read as `,` and her postcode as her e-mail address.
- **Cause:** The empty last cell made up for the one that the marks had joined, so the row was as wide as the header.
- **Fix:** Such a row must also be as wide as the widest near the top.
- **Test:** `NobodyDroppedTest.dittoMarksShowInRowsThatEndWithASeparator` was not refused before. The first reproduction now exits with 0.
- **Cost:** If no row near the top has such a comma, the row cannot be told from one with an empty last cell. Nor can one with a comma more than the others. A cell of commas alone, in a row that is narrower than others, needs `--keep-line`.
