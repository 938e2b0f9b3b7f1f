# B94: On a thin link the receipt page's downloads all time out, and the terminal turns away good codes

State: fixed

- **Found by:** a model, as the tester of the clients
- **How it showed:** At 256 kbit/s the page fetched one bundle from every source at once, and confirmed nothing. Two codes without dashes were refused. A damaged saved ballot gave "Your code is unused" for ever.
- **Cause:** A whole bundle was fetched for one entry. Codes were found by their dashes. The saved file was posted unchecked.
- **Fix:** The page asks a replica for the one entry, so only the site's copy sends a bundle. Codes are also taken one to a line. The terminal checks her signature on the saved ballot, and if it fails, looks her up and names the file.
- **Test:** `mishaps.test.ts`, "a receipt is confirmed on a link too thin...", `PastedTest.twoCodesOnLinesOfTheirOwnNeedNoDashes` and `TerminalTest.aDamagedBallotIsNamed...`. All three failed before the fix. Both first reproductions pass. The terminal's passes by the wording alone where the file is damaged: it still exits with 1, and she must delete the file.
- **Cost:** none known
