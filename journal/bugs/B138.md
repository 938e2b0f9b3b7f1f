# B138: A new column of addresses raises no doubt beside rows of the file of codes

State: fixed

- **Found by:** a model, as the second tester of the clients.
- **How it showed:** A row of `codes.csv` with a column `New email` gave a new code for the old mailbox.
- **Cause:** Quorate's own lists were exempt from the doubt, whatever followed their fixed columns. The doubt also looked only at a list's first 64 KiB.
- **Fix:** Only the fixed columns are exempt, and every row is looked at.
- **Test:** `WhoIsMeantTest.aNewColumnOfAddressesIsADoubtWhereverItStands` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** One more pass over the list.
