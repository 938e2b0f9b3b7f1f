# B2050: A quota that ends with the desk's notice leaves one member without a code

State: open

- **Found by:** a model, by reading the fix of [B2070](B2070.md).
- **How it shows:** The mail server takes the notice, the desk revokes the member's code, and the server refuses the message with her new one. She holds no code that can vote until the server takes mail again. If that is after the deadline, she cannot vote, unless the registrar has printed the code for her. The next member's notice is refused, so she keeps her code. Only those whose changes were under way at that moment are hit.
- **Cause:** The board and the mail server share no transaction, and SMTP cannot reserve a message.
- **What is mended:** Someone had to notice, and send it again. Only a member's own request was retried, for an hour and until a restart. Now [the desk owes her the code](../who-has-a-code.md#codes-that-are-owed), and keeps sending it. After a restart, a desk of many votes goes on with that only once it watches her vote again.
- **Test:** `MailTroubleTest.aQuotaThatEndsWithTheNoticeLeavesHerACode` is expected to fail. `aCodeThatWasNotTakenIsSentOnceByADeskThatStartsFromAnOldCopy` has the mended part.
- **Why it stays:** Another notice only moves the edge. The one order without this gap is to mail the new code first, and revoke afterwards. She would then hold a dead code whenever the board refused the change, and a spare would have left the desk with nothing in the log. That needs a new state in the register's journal, which is not built.
