# B1013: Anyone can use up a member's three links a day

State: fixed

- **Found by:** a model, reading the code.
- **How it showed:** By reading: asking takes only her id or her address.
- **Cause:** The limit is on the member, whoever asks.
- **Fix:** After the three, she gets one link in each hour. A restart, a new code or a correction also allows another. So a request is refused only while a link in her mailbox works.
- **Test:** `MailTroubleTest.aStrangerCannotUseUpHerLinks`.
- **Cost:** A stranger can have her sent 27 mails a day, where it was 3.
