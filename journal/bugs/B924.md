# B924: A full old mailbox blocks her new address at the desk

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The server answered 452 for her old address, and each approval said that it was taking no mail.
- **Cause:** `SingleMails.tell` takes every deferral for an outage.
- **Fix:** A deferral that is about her mailbox or its address counts as "could not be told", as a refusal does, and the page says so.
- **Test:** `MailTroubleTest.aFullOldMailboxDoesNotBlockHerNewAddress`.
- **Cost:** That warning is not tried again.
