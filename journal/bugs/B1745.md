# B1745: A sound list is refused if it has the very bytes of one with a split weight

State: a limit

- **Found by:** a model, while fixing [B1360](B1360.md) and [B1600](B1600.md).
- **How it shows:** Under `id,Shares,Room`, the row `2,1,200` is refused, though she may have one share and room 200. So is a list whose rows end in a separator that its header lacks, if numbers follow the weights. `7191dd6e` took both.
- **Cause:** One officer means one share and room 200. Another means 1,200 shares, and has left out the empty room. Their files are the same, whatever the other rows hold. A reader that takes the first misreads the second.
- **Test:** `CensusTest.norDoesItInARowOfTheRightLength` has the refusal, and `aListThatPartsTheTwoCellsIsRead` the ways out.
- **Why it stays:** We tried taking such rows, with a warning, if every row has a number after its weight. A tester at once got an election signed in which a member's 1,200 shares were 1. The message names the lines, and four ways to say that the cells are two: a workbook, semicolons, quotes, or the weights as the last column.
- **What is still read as it stands:** A row that has a comma too many elsewhere and a cell too few, such as `2,Dale, Bo,45` under `id,name,Age,Shares`. So is `2,1, 200`, with a space, under `id,Shares,Room`. Each has one reading that fits the header, like any row with a wrong number in it.
