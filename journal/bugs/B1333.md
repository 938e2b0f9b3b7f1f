# B1333: A code with dots and a typo was said to have 47 letters

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** She put dots between the groups and mistyped one letter. The page counted the dots, and did not name the group.
- **Cause:** Only a right code was looked for between punctuation.
- **Fix:** Any punctuation in a typed code reads as a dash, as it does at the terminal.
- **Test:** `units.test.ts`, among the pasted codes.
- **Cost:** None known.
