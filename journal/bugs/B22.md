# B22: The page says "Your ballot is cast" of a ballot with other answers

State: fixed

- **Found by:** a model, as the review of casting, and as the tester of the clients
- **How it showed:** Her post was stuck while her code voted elsewhere. Another tab stored the other ballot's receipt, and a reload called it hers. With IndexedDB failing, the receipt of an earlier ballot was shown for new answers.
- **Cause:** "Cast" rested on a flag of the tab, which said that the tab had saved a ballot, and nothing of what the receipt was for.
- **Fix:** The tab keeps the ballot that it made. "Cast" is said only if the receipt's entry is those bytes, and a stored receipt's path is checked against them, so receipts that 0.4.0 stored need no change. A ballot that the page is already posting counts as saved.
- **Test:** `false-words.test.ts`: "another device's ballot is never shown as the one that she cast here" got "Your ballot is cast", and "with storage lost..." got a second blank ballot. The first reproduction passes.
- **Cost:** not measured
