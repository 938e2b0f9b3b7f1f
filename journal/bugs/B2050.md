# B2050: A quota that ends with the desk's notice leaves one member without a code

State: open

- **Found by:** a model, by reading the fix of [B2070](B2070.md).
- **How it shows:** The mail server takes the notice, the desk revokes the member's code, and the server refuses the message with her new one. She holds no code that can vote until someone sends it again. Her page at the desk says so, and the new code is kept, so no further spare is used. The next member's notice is refused, so she keeps her code. Only those whose changes were under way at that moment are hit.
- **Cause:** The board and the mail server share no transaction, and SMTP cannot reserve a message.
- **Test:** `MailTroubleTest.aQuotaThatEndsWithTheNoticeLeavesHerACode` is expected to fail.
- **Why it stays:** Another notice only moves the edge. The one order without this gap is to mail the new code first, and revoke afterwards. She would then hold a dead code whenever the board refused the change, and a spare would have left the desk with nothing in the log. That needs a new state in the register's journal, which is not built.
