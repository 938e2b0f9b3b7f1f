# B2070: The sender's full mailbox or spent quota changes an address unannounced, or revokes a code

State: fixed

- **Found by:** a model, as a tester of 0.6.0.
- **How it showed:** A server accepted every recipient, and ended every message with `554 5.2.2 mailbox full`, as Exchange Online does for the sender's mailbox. An address was changed with no warning to the old one. A code was revoked, the new one did not go out, and the clerk was told to check the address.
- **Cause:** The enhanced code was read without the step at which it came. And the desk's test of the server stopped after `RCPT TO`, before the step at which such a server tells of its quota.
- **Fix:** `SmtpCause` holds only an answer to `RCPT TO` against the member. Before it revokes a code, the desk mails her a notice, and goes on only if the server takes the whole of it.
- **Test:** `MailTroubleTest.aServerThatTakesNoWholeMessageRevokesNoCodeAndChangesNoAddress`, and `PostfixTest.theSendersFaultIsNeverHerMailbox`.
- **Other ways, not built:** Remembering the last refusal costs the first member her code. A test message to the sender's own address passes a quota that spares the server's own domain ([B1742](B1742.md)). Mailing the new code before the old one is revoked would leave no gap, but she would hold a dead code whenever the board then refused the change, and the register would be locked while the server thinks.
- **Cost:** Two messages for each new code. If the notice is the quota's last message, that one member's code is revoked ([B2050](B2050.md)). Her new one is kept and her page says so, as for any server that fails between the two.
