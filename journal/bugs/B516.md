# B516: A bad block across two tiles of a counter's leaves stops it at every start

State: fixed

- **Found by:** a model, which made one block of a running counter's file unreadable
- **How it showed:** The counter exited with 74 at each start, and its log said only "Input/output error".
- **Cause:** It mended the file in place, a tile at a time. The system must read a block to write a part of it, and the file's title shifts every tile's ends into the middle of a block. A worker's `order` had the same fault, and so had a saved head while its node ran.
- **Fix:** All three are changed through `InPlace`. If a change fails, it copies what can be read into a new file, and makes the change again. The owner's checks then find the zeros. If that fails too, the error names the file.
- **Test:** `LogMemoryTest.leavesThatCannotBeWrittenInPlaceMoveToANewFile` and `BadSectorTest.aWorkerMovesAnOrderThatCannotBeWrittenInPlace` failed with `Input/output error`.
- **Cost:** One copy of the file, for which the disk needs room: 134 MB of leaves or 294 MB of order for 4.2M ballots.
- **Tried and failed:** On paper: writing whole blocks. That needs the device's block size, and does not help an append that begins in a bad block.
