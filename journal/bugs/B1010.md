# B1010: Where sections are states, a new address in the same state is refused

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** `roll correct` with a street, a city and a zip code said that she was in no section.
- **Cause:** A whole address empties every postal column, the section's too.
- **Fix:** A new address leaves the section's cell, unless it gives another.
- **Test:** `MemberRowTest.aNewAddressKeepsTheStateThatIsHerSection`.
- **Cost:** None.
