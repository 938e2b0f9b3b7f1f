# B137: `roll add --list` takes a form's row numbers for ids

State: fixed

- **Found by:** a model, as the second tester of the clients.
- **How it showed:** A form's export had `ID` for its rows and the members' numbers in another column. It added members 1 and 2, and one of them had a code already.
- **Cause:** The doubt about a vague heading was part of the comparison of names, which `add` skips.
- **Fix:** `add` stops at a vague heading beside unknown columns, if the list has no names or one of those columns holds an id of the roll.
- **Test:** `WhoIsMeantTest.aFormsRowNumbersAreNotAddedAsMembers` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** One more pass over the registrar's file for such a list.
- **Tried and failed:** Stopping at every vague heading beside an unknown column refused plain lists of new members.
