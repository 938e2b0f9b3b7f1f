# B253: `mail send --wait` lets two whole rounds of retries run

State: fixed

- **Found by:** a model, as the fourth tester of the clients.
- **How it showed:** With 60 retries, a server at its quota and `--rate 1 --wait 5`, it made 120 attempts in 127 s.
- **Cause:** The clock started at the end of the first round, and was read only between rounds.
- **Fix:** It starts at the first deferral, and each deferral reads it. The next run begins with the retries whose last failure is the oldest in the log, so that none is starved (B242).
- **Test:** `RelayTroubleTest.theWaitEndsARoundOfRetries` and `runsThatTheWaitEndsGiveEachRetryItsTurn` counted 30 attempts in one run before. The first reproduction now makes 7 attempts in 14 s, and exits with 0. That of B242 still exits with 0.
- **Cost:** With more full mailboxes than `--wait` has time for, a retry may need a further run.
