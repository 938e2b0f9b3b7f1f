# B1549: After one `roll replace --list`, a restore is refused even with her newest file

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The only entries after the last mirror were one list's 40 replacements. The replicas lost their disks. `replica restore` said that an authority knew a log which the copy did not hold.
- **Cause:** The list was posted 32 at a time, and put back in the list's order. So the root differed from the head that the authorities had saved.
- **Fix:** The register keeps each entry with its position (`KeptEntry`), from the receipt or else from the board. Its list has those bytes in that order.
- **Test:** `OneFileSufficesTest.aListComesBackInTheLogsOrder`.
- **Cost:** One more line for each amendment. An earlier release's file asks the board once for each that it has made.
- **See also:** [B1550](B1550.md).
