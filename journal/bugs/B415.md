# B415: The help desk refuses its own lists if ids begin with a plus

State: fixed

- **Found by:** a model, as a tester of the clients.
- **How it showed:** `roll replace --list` on the file from `roll waiting` said that there is no member "'+447700900123".
- **Cause:** The apostrophe that guards a cell against spreadsheets was read as part of it.
- **Fix:** It is taken off every cell when one of Quorate's own files is given as a list of members to amend or to choose.
- **Test:** `WhoIsMeantTest.itsOwnListMeansTheIdsThatASpreadsheetWouldRun` failed before: the list was refused. The first reproduction passes.
- **Cost:** None.
