# B925: A Windows line break in her address blocks a move at the desk

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The page said to change the section by itself, whatever the clerk did.
- **Cause:** The form turns CRLF into LF, and the cells are compared exactly.
- **Fix:** A field that comes back the same but for its line breaks keeps its stored value.
- **Test:** `MailTroubleTest.aWindowsLineBreakInHerAddressDoesNotBlockAMove`.
- **Cost:** None.
