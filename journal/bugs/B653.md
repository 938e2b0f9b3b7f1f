# B653: A locked register's index shows which words begin alike

State: fixed

- **Found by:** a model, reading the code before release.
- **How it showed:** Without the passphrase one saw the tree of all words' starts, from which names can be worked out letter by letter.
- **Cause:** The index had a keyed hash of every start of every word.
- **Fix:** With a passphrase it has whole words only. The threat model says what those still show.
- **Test:** `MemberSearchTest.aLockedIndexDoesNotShowWhichWordsBeginAlike`.
- **Cost:** A search of a locked register needs whole words.
