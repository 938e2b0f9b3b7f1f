# B21: A browser with no storage makes a new ballot at each reload

State: fixed

- **Found by:** a model, reading the project's own journal
- **How it showed:** By reading: each reload posted another ballot, and a fourth can show which answers she changed.
- **Cause:** Only IndexedDB held the finished ballot.
- **Fix:** The tab keeps the ballot too: in its session storage, or in its history entry if that is refused. A new tab of such a browser is still like another device.
- **Test:** `next-person.test.ts`, the two tests "a browser that refuses...", which were never shown "Waiting for your receipt" after the reload.
- **Cost:** not measured
