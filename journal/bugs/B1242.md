# B1242: The count sheet and the list of envelopes are refused as spreadsheets save them

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A sheet headed `Pile,Question,Answer,Papers` was told to have those headings, and `1.0` was no number. Envelope codes in quotes were called false, with the advice to set the envelopes aside.
- **Cause:** Each had a reader of its own, and one message served for a wrong form and a wrong code.
- **Fix:** Both go through the member list's reader, with its rules for headings and whole numbers. Only a well-formed code is ever called false.
- **Test:** `PaperCountTest.theListAndTheSheetReadAlikeHoweverASpreadsheetSavesThem`.
- **Cost:** The list must be a file, and not a pipe.
