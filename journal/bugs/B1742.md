# B1742: Exim's spent quota counts as her dead mailbox

State: fixed

- **Found by:** a model, as a tester of the fix of [B1606](B1606.md), with a real Exim.
- **How it showed:** The server answered `550 Daily sending limit exceeded`. An address was changed with no warning to the old one. The portal replaced a code and never mailed it, and a link that a member had asked for was dropped.
- **Cause:** A refusal with no enhanced code was taken to be about her address, and Exim gives none.
- **Fix:** The desk then offers its own sender's address, and sends nothing. Only if that is accepted is the refusal about her. Otherwise the server counts as down, and a link is tried again.
- **Test:** `MailTroubleTest.aBareRefusalIsAboutHerOnlyIfAnotherAddressIsAccepted`, seen failing.
- **Cost:** One more connection after such a refusal. If that server also refuses mail for the `--from` address, a member whose address it refuses needs `roll correct`.
