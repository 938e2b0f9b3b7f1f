# B1570: `check-device` blames the device for a revoked code

State: fixed

- **Found by:** a model, by reading.
- **How it showed:** If her code was revoked before she cast, the command said "the check has failed".
- **Cause:** It took every verdict but a ballot or the close for a missing ballot.
- **Fix:** It says that her code was replaced or withdrawn, as the page does.
- **Test:** `TerminalCheckerTest.aRevokedCodeIsNoFaultOfTheDevice`.
- **Cost:** None.
