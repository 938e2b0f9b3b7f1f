# B1209: With mail down the portal revokes her code, and forgets that the new one was not mailed

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** She reached her ballot, but held no code once she closed the tab. With the server hung the button never answered, and three tries used up her codes.
- **Cause:** The button lacked the checks of [B906](B906.md). It mailed before it answered, and took the code for sent whatever the server said.
- **Fix:** It asks the server about her address before it revokes anything, and mails after the page has gone. A deferred mail is tried again, and until then her state says so.
- **Test:** `MailTroubleTest.thePortalRevokesNoCodeWhileMailIsDownAndMailsADeferredOneLater`.
- **Cost:** A member with an e-mail address cannot use the portal while mail is down.
