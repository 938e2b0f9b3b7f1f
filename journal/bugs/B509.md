# B509: A first arrival in the grace period gets a whole ballot

State: fixed

- **Found by:** a model, testing release 0.5.0.
- **How it showed:** The page said that it "may still be accepted", and she was refused only once she had answered. The terminal asked every question too.
- **Cause:** `BallotMaker` gathered t late tickets, but reported only t early ones.
- **Fix:** It reports both, in Java and in the page. While she asks for more tickets the page waits, and then it shows no ballot unless the deadline is extended. The terminal asks no questions.
- **Test:** The first test of `tabs.test.ts`, and `TerminalTest.oneWhoFirstComesInTheGracePeriodIsAskedNoQuestions`. Both failed before.
- **Followed by:** [B563](B563.md), which this fix caused.
