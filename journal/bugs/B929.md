# B929: Correcting "Last name" does not change her name

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The page said that the details were corrected, but her heading kept the old name.
- **Cause:** Her name is put together once, when the codes are issued.
- **Fix:** A new first or last name takes the old one's place in her name, at the desk and in commands, unless the name is corrected too.
- **Test:** `MemberRowTest.aCorrectedLastNameIsHerName`.
- **Cost:** None.
