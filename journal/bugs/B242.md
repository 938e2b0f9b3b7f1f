# B242: Full mailboxes starve a retry, if the server does not say that they are the cause

State: fixed

- **Found by:** a model, as the third tester of the clients.
- **How it showed:** 40 mailboxes got `452 Mailbox full` for good, and the last member's got it once. Every run spent `--wait` on the first of the 40, and she was never tried again.
- **Cause:** The fix of [B92](B92.md) needed an enhanced status code, which is optional. Without one, each deferral paused the run, and retries keep their order.
- **Fix:** A message that has failed before pauses nothing. Its deferral counts against the server when its round has ended, so every retry gets a turn whatever the server's words.
- **Test:** `RelayTroubleTest.deferralsThatNameNoCauseKeepNoRetryFromItsTurn` stopped with 30 to go before. Since [B253](B253.md) the wait can end a round, and `runsThatTheWaitEndsGiveEachRetryItsTurn` covers that. `deferralsThatNameNoCauseDoNotHoldUpTheLastRetry` fails if a retry's deferral pauses the run. The first reproduction now exits with 0.
- **Cost:** A server at its quota is offered every retry once in each round, at `--rate`.
