# B1608: After an edit of election.toml in the folder, the desk still calls it signed

State: fixed

- **Found by:** a model, by reading.
- **How it showed:** The Preview showed the edited file, while the codes would be made for the definition from before the edit.
- **Cause:** Only an edit through the pages removed the mark `election.signed`.
- **Fix:** The mark holds the file's hash. A preview is tied to the file's text too.
- **Test:** `DeskPrepareTest.anOrganiserGoesFromAListToAPublishedResult`.
- **Cost:** None.
