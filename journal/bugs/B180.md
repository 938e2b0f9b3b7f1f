# B180: A process that follows its own move calls its right certificate bad

State: fixed

- **Found by:** a model, as the second tester of the operator's tools.
- **How it showed:** It heard of its move after it had started, and served at the new name. Its `/health` stayed `bad_certificate`.
- **Cause:** The check kept the address that the process had at its start.
- **Fix:** It asks the address book each time.
- **Test:** `OwnNoticesTest.itsCertificateIsCheckedAgainstTheAddressThatItHasMovedTo` failed before. The first reproduction now exits with 0.
- **Cost:** None.
