# B113: The roll's heading wins over a surer one in a later list

State: fixed

- **Found by:** a model, as the tester of the help desk's fixes.
- **How it showed:** The roll's ids were headed `ID`. A form's export had `ID` for its rows and `Member No` for the members, and other members lost their codes. Likewise a clerk's `Email` won over `Member email`. The fix of B63 had brought this in.
- **Cause:** The roll's heading was trusted wherever it stood.
- **Fix:** A new column that may hold the ids, or that holds addresses, is a doubt, and so is a vague heading even if it is the roll's. Also, on a roll with no names a new person under a revoked id inherits nothing.
- **Test:** `WhoIsMeantTest.theRollsHeadingsDoNotWinOverANewOneThatIsAsLikely` exited with 0 before.
- **Cost:** More lists need `--id-column` or `--email-column`.
