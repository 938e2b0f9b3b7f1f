# B253: `mail send --wait` lets two whole rounds of retries run

State: fixed

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** With 60 retries, a server at its quota and `--rate 1 --wait 5`, it made 120 attempts in 127 s.
- **Cause:** The clock started at the end of the first round.
- **Fix:** It starts at the first deferral.
- **Test:** `RelayTroubleTest.aRoundOfRetriesCountsTowardsTheWait` counted 60 attempts for 30 before. RERUN
- **Cost:** The round that is under way still finishes, so that no mailbox keeps another from its turn (B242).
