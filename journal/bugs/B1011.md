# B1011: "Send my code again" sends nothing if a phone has curled the apostrophe in her address

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** She read that a link was on its way, and got none.
- **Cause:** The address is compared as it was typed.
- **Fix:** What she typed is also tried with straight apostrophes.
- **Test:** `MailTroubleTest.anAddressWithACurledApostropheGetsALink`.
- **Cost:** None.
