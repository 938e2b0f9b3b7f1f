# B1126: Typing into a form for 31 minutes loses all of it

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The sign-in ended while she typed, and Save then led to an empty form. A restart, or a check of the list in another tab, lost her typing too.
- **Cause:** A form that came with no sign-in was dropped. A form named the whole file that it had seen, by a key that ended with the process.
- **Fix:** `KeptTyping` holds the form until she has signed in, and shows it again without applying it. The election's form names only what it shows, by a plain hash. Whatever a form cannot take back, its page lists.
- **Test:** `DeskDraftTest.typingOutlastsHerSignIn`, `typingOutlastsARestartAndAnotherTab` and `anOutdatedTextIsShownButCannotBeSavedOverTheWeights`, seen failing.
- **Cost:** With no sign-in, the preparing desk now reads up to four forms of 16 MiB at once. It keeps no file of theirs.
