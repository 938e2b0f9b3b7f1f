# B247: An old and a new address under the same headings are mixed

State: fixed

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** A list had `Address`, `Town` and `Postcode` twice. Her letter went to all six cells.
- **Cause:** Repeats were renamed to `Address 2` and so on, which read as further lines.
- **Fix:** A list whose members get codes is refused if a filled column repeats a postal heading.
- **Test:** `WhoIsMeantTest.twoAddressesUnderTheSameHeadingsAreNotMixed` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** A list with `Address` over each line must number them. Headings that the list itself numbers are still read as lines of one address.
