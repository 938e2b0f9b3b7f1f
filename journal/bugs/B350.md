# B350: One matching name confirms every row of a list

State: fixed

- **Found by:** a model, as a lead from an earlier pass.
- **How it showed:** Only in a test. Under `ID`, a row with no name gave member 2's code to member 4's street, since another row's name matched.
- **Cause:** One flag stood for the whole list.
- **Fix:** Each row needs its own name, or else cells that are all the roll's.
- **Test:** `WhoIsMeantTest.aNameBearsOutOnlyItsOwnRow` exited with 0 before.
- **Cost:** Such a list needs `--id-column` to change the details of a member with no name.
