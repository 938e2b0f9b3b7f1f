# B86: Four seconds of fast clocks stop voting until a restart

State: fixed

- **Found by:** a model, as the tester of the promises
- **How it showed:** After a quorum's clocks had been a day fast for a moment, every ballot was refused as late, and `/health` was 200.
- **Cause:** `BoardClocks` kept for good its finding that a time had passed, and stopped asking.
- **Fix:** It goes on asking once a second. A later poll in which a quorum says "not yet" overturns the finding.
- **Test:** `ClocksSetRightTest` got no receipt in 90 s. The first reproduction now gives 5 of 5 receipts.
- **Cost:** One poll a second from each worker between the end of the grace and the close. Not measured.
- **Tried and failed:** letting f + 1 overturn it, which was B119.
