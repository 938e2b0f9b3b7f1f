# B556: The terminal does not say that a closed board has lost her receipted ballot

State: fixed

- **Found by:** a model, while writing one table of cases for the page and the terminal.
- **How it showed:** With a saved receipt, `vote` said only that the board holds no ballot for this code. The page told her to give the receipt to the organiser.
- **Cause:** The two ranked their evidence apart.
- **Fix:** Both follow [one table](../what-she-is-told.md). The command now says that the ballot is lost, and names the receipt. Its exit status is unchanged.
- **Test:** `TerminalTest.aReceiptWhoseBallotAClosedBoardLacksIsCalledLost` failed before.
