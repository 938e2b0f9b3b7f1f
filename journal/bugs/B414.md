# B414: Mails and letters double the name if the list has only surnames

State: fixed

- **Found by:** a model, as a tester of the clients.
- **How it showed:** A list with `Surname` and no first names gave "Dear Smith Smith".
- **Cause:** The file of codes has the whole `name` and the list's column too, and they were joined again when it was read.
- **Fix:** In Quorate's own files `name` is taken as it is.
- **Test:** `MemberListTest.theNameInAFileOfCodesIsWholeAlready` failed with "Smith Smith", for surnames and for first names. The first reproduction passes.
- **Cost:** A name is corrected under `name` in a file of codes, and not under `Surname`.
