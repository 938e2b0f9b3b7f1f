# B1600: A sound list is refused if it has the very bytes of one with a stray comma

State: a limit

- **Found by:** a model, while fixing [B1360](B1360.md).
- **How it shows:** Under `id,Shares,Room,Notes`, the rows `1,5,101` and `2,1,200,B12` are refused. So is a list whose rows end in a separator that its header lacks, if numbers follow the weights. `7191dd6e` took both.
- **Cause:** The second member may have one share, room 200 and the note B12, or 1,200 shares and room B12. A reader that takes one of those lists misreads the other.
- **Test:** `CensusTest.norDoesItBeforeAColumnOfNumbers`.
- **Why it stays:** We tried taking such rows, with a warning, if every row has a number after its weight. A tester at once got an election signed in which a member's 1,200 shares were 1, so that was undone. Only the list's owner knows. The message names the lines, and asks for rows of one length, which a spreadsheet saves.
- **Model-reviewed:** The argument holds for the first list. It is weak for the second, whose other reading needs a stray comma in every row. It also cuts both ways: where all rows have one length, `2,1,200` is read as one share, with no warning.
