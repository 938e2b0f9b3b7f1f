# B1600: A sound list is refused if it has the very bytes of one with a stray comma

State: a limit

- **Found by:** a model, while fixing [B1360](B1360.md).
- **How it shows:** Under `id,Shares,Room`, the rows `1,5` and `2,1,200` are refused. So is a list whose rows end in a separator that its header lacks, if numbers follow the weights. `7191dd6e` took both.
- **Cause:** The second member may have one share and room 200, or 1,200 shares and no room. A reader that takes one of those lists misreads the other.
- **Test:** `CensusTest.butNotIfSomeRowLacksItsNumber`.
- **Why it stays:** Only the list's owner knows. The message names the lines, and asks for rows of one length, which any spreadsheet saves.
