# B354: `roll add` misses a member whose address is in other columns of the row

State: fixed

- **Found by:** a model, as the fifth tester of the clients.
- **How it showed:** A row with a member's name got a second live code. It had her e-mail address under the roll's heading beside `--email-column`, or her house's number in a column of its own.
- **Cause:** The superseded column was dropped before the comparison, and only one cell of a postal address was compared.
- **Fix:** That column is compared too, and so is each line of an address that has a number, alone or with the house's column. A row whose only new e-mail address is in the superseded column is refused.
- **Test:** `OneCodeEachTest.aMemberIsKnownByHerAddressInAnyOfTheRowsColumns` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** Namesakes who share a line like `Flat 2` need `--another-person`. The time is not measured.
