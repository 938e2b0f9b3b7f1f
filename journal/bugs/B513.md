# B513: A spreadsheet turns the options `10/12` and `007` into a date and 7

State: fixed

- **Found by:** a model, testing release 0.5.0
- **How it showed:** LibreOffice opened `result.csv`.
- **Cause:** CSV has no types, and quotes do not keep a cell as text. Only formulas were guarded.
- **Fix:** Each CSV file names its reader. For a spreadsheet, a text with a digit and no word that a date lacks gets an apostrophe, unless it is a short whole number. That covers `result.csv`, `roll waiting --out` and the list of failed mail, and `mail` reads them back.
- **Test:** `ResultFilesTest.optionsThatLookLikeDatesOrNumbersStayTextInASpreadsheet` failed before. `DisplayTextTest` has the cases.
- **Cost:** The apostrophe shows in the cell. Months are known in the five shipped languages only. The file of codes is left as it was: it goes to a mailer, which would print the apostrophe before ids and postcodes.
- **Tried and failed:** On paper: `="007"`. It shows cleanly, but is a formula, and these files promise to hold none.
