# B2041: Reminders go to members with no code, and a second one goes to nobody

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** After one letter had been made, a reminder told every member to type the code that she had been sent. A second press sent nothing, and said "Done".
- **Cause:** The guard asked whether anybody had a code. The form always offered round 1.
- **Fix:** Reminders leave out each member whom `CodeDeliveries` has as not sent, at the desk and in `mail remind`. The log of mails notes each round that ended, and the form offers the next. A reminder that sends nothing fails, and says why.
- **Test:** `DeskStepsTest.onlyMembersWithACodeAreReminded` and `aSecondReminderGoesOutByDefault`, `CorrectedAddressTest.aMemberWhoWasSentNoCodeGetsNoReminder`, `DeskModelTest`.
- **Cost:** One more reading of the register, if anyone lacks her first code.
