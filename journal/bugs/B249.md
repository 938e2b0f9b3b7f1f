# B249: `--email-column` does not settle the doubt that names it

State: fixed

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** `Email` beside `New email` was refused with the option too, for a column `Email 2` that the list lacked.
- **Cause:** The old column was renamed, and taken for one that might hold a postal address.
- **Fix:** When a column is named, the one under the roll's own heading for e-mail is left out.
- **Test:** `WhoIsMeantTest.theOldEmailColumnMayStayBesideTheOneThatIsNamed` exited with 1 before. The first reproduction now exits with 0.
- **Cost:** None known.
