# B1366: A code that the portal has shown stays in the register

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Her mailbox no longer existed, so she signed in at the portal. Her live code could then be printed from the register or its backup.
- **Cause:** Since [B1209](B1209.md) a shown code is kept until it has been mailed.
- **Fix:** It is erased at once if the mail server refuses her address for good.
- **Test:** `MailTroubleTest.aCodeThatThePortalHasShownIsErasedThoughHerMailboxIsGone`, seen failing.
- **Cost:** One more question to the mail server.
