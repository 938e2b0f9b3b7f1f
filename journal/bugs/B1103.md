# B1103: The checker never learns of the close

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** After the close it goes on looking for her ballot.
- **Cause:** `hasMark` treats a proven close as it does no answer.
- **Fix:** A proven close or revocation ends the search, and is named. The page also asks for the hours when it opens, and then as seldom as a crowded voting page does. Both devices now say when they are offline, where a server used to get the blame.
- **Test:** `device-check.test.ts`, "the checker stops looking once the board has closed, and a new one knows of the close". `TerminalCheckerTest`.
- **Cost:** An open checker sends the hellos that an open ballot does.
