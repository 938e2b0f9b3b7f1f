# B352: Unsigned words still outweigh her receipt or the site's copy

State: fixed

- **Found by:** a model, as the fifth tester of the clients.
- **How it showed:** With the next election on the same replicas, `vote` said "Your code is unused" of a counted ballot, or never ended for one who held a fetched receipt, and the page said "not accepted". With joining replicas, `vote` told one who held a receipt that nothing was cast.
- **Cause:** [B284](B284.md) mended one path of four.
- **Fix:** After a refusal, or word that the board is not running, `vote` shows her saved receipt, or else waits for one search of the copy. The page searches it too. "No ballot" outweighs a receipt only if a replica shows a head of this election. Neither message claims to know whether she voted.
- **Test:** `TerminalTest.aBoardThatIsNotRunningDoesNotOutweighHerReceiptOrTheCopy`, `anUnsignedRefusalDoesNotOutweighASlowerCopy`, `anotherElectionsReplicasDoNotOutweighAReceiptThatSheFetched`, and "refusals that nobody signed do not outweigh the site's copy" in `mishaps.test.ts` all failed before. The first reproduction now exits with 0.
- **Cost:** A refusal is told only after that search. Not measured.
