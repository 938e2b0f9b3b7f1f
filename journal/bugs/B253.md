# B253: `mail send --wait` lets two whole rounds of retries run

State: partly fixed

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** With 60 retries, a server at its quota and `--rate 1 --wait 5`, it made 120 attempts in 127 s.
- **Cause:** The clock started at the end of the first round.
- **Fix:** It starts at the first deferral.
- **Test:** `RelayTroubleTest.aRoundOfRetriesCountsTowardsTheWait` counted 60 attempts for 30 before. The first reproduction now makes 60 attempts in 68 s. It still exits with 1, since it allows 40 s, which is less than one round. `theWaitEndsARoundOfRetries` is expected to fail.
- **Cost:** The round that is under way still finishes, so that no mailbox keeps another from its turn (B242).
- **Left to try:** Stop at the wait, and begin the next run with the retries that have waited longest.
