# B1742: Exim's spent quota counts as her dead mailbox

State: fixed

- **Found by:** a model, as a tester of the fix of [B1606](B1606.md), with a real Exim.
- **How it showed:** The server answered `550 Daily sending limit exceeded`. An address was changed with no warning to the old one. The portal replaced a code and never mailed it, and a link that a member had asked for was dropped.
- **Cause:** A refusal with no enhanced code was taken to be about her address, and Exim gives none.
- **Fix:** Only an enhanced code for a mailbox that is full or gone counts. Any other refusal is a server that is down: nothing is changed, and a link is tried again. At first the desk asked whether its own sender's address would be accepted. A tester showed a quota that spares the server's own domain, so that was undone.
- **Test:** `MailTroubleTest.aBareRefusalSaysNothingOfHerMailbox`.
- **Cost:** If a server with no enhanced codes refuses or defers her address, the desk cannot change it, and the portal turns her away. The registrar changes it with `roll correct`, as the page says of a refusal.
