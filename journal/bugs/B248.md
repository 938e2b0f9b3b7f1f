# B248: A dash for a name bears out row numbers

State: fixed

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** Under `ID`, with `-` for each name, members 1 and 2 lost their codes to the streets of 11 and 12.
- **Cause:** A name with no words agrees with every name, and yet counted as a name.
- **Fix:** Only a name with a word bears out an id, in the list and on the roll.
- **Test:** `WhoIsMeantTest.aNameWithNoWordsBearsOutNoId` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** None known.
