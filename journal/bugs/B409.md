# B409: `status` exits with 0 while the count is stuck behind a worker that has missed the close

State: fixed

- **Found by:** a model, as the tester of a fix of [B403](B403.md), which brought it in.
- **How it showed:** One replica was down, and another's worker could not dial its sequencer. No opening was logged for 110 s, and `status` and the authorities said that all was well.
- **Cause:** That worker said that its replica votes. With no feed its log stands still, so it acknowledges nothing that rests on a later entry.
- **Fix:** That fix was undone. [The probe](../measured-health.md) that came after it names the latest amendment, extension or close, and a worker that lacks it does not sign.
- **Test:** `ProbeTest.itPassesAWorkerWithoutItsSequencerUntilThatHasMissedTheClose`.
- **Cost:** None.
