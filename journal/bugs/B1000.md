# B1000: A crowd outside costs full servers up to 9% of their receipts

State: open

- **Found by:** a model, which put back a limit that had been lowered from 0.95 to 0.9
- **How it showed:** In simulation, members come at ten times capacity for 5 s. From 10 to 40 s after that begins, each 5 s gives 0.94, 0.98, 0.92, 0.91, 0.97 and 0.97 of the receipts that the same servers give with a short line. Nobody is lost.
- **Cause:** Partly the connections of those outside. With those that get no handshake made free, most 5 s gained 1 to 3 points. The run also paid for 46,280 handshakes for 31,220 members, and by the table the extra ones are 7% of its work. It may be the fall on separate machines that [B671](B671.md) leaves unexplained. No fix was tried.
- **Test:** `LevelReceiptsTest.aCrowdOutsideCostsUnderATwentieth` is expected to fail. The case with 0.9 stays, to catch a further fall.
