# B1000: A crowd outside costs full servers up to 9% of their receipts

State: fixed

- **Found by:** a model, which put back a limit that had been lowered from 0.95 to 0.9
- **How it showed:** In simulation, members come at ten times capacity for 5 s. From 10 to 40 s after that begins, each 5 s gives 0.95, 0.99, 0.92, 0.91, 0.99 and 0.97 of the receipts that the same servers give with a short line. Nobody is lost.
- **Cause:** Partly the connections of those outside. With those that get no handshake made free, most 5 s gained 1 to 3 points. The line's 258,000 beats are about 3% of the work, by the table of costs. The run also counts 46,280 handshakes for 31,220 members, but that includes the replicas', which members asked 11,341 times. It may be the fall on separate machines that [B671](B671.md) leaves unexplained.
- **Tried and failed:** A shorter line, and fewer handshakes for each member served. [No setting](B671.md#a-shorter-line-or-one-that-fills-more-slowly) kept every 5 s above 0.95, and the shorter lines made the worst 5 s worse.
- **Under [the new front door](../front-door.md):** the same six spans give 0.90, 1.01, 0.96, 0.99, 1.00 and 1.01. So only the first still fails.
- **Fix:** [Some handshakes now need no seat](../second-handshakes.md#ballots-that-waited-for-seats), so the first wave's are paid sooner. The first span rose from 83% of capacity to 90 or 91% in three seeds. The 10 s before it are [B671](B671.md)'s.
- **Test:** `LevelReceiptsTest.aCrowdOutsideCostsUnderATwentieth`. The case with 0.9 stays, to catch a further fall.
