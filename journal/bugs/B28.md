# B28: One liar takes back an agreed extension, or jams it

State: fixed

- **Found by:** a model, as the review of the count
- **How it showed:** A signer signed eight later times. Counters and workers then dropped its part of the agreed time, so the log
  closed at the old deadline, or did not close.
- **Cause:** Each kept only the eight latest times of an authority, even if an earlier one was part of a complete extension. Parts
  travelled one by one.
- **Fix:** The latest time that t have signed is kept whole, in memory and in the same files. `extend` and counters send it as one
  entry to the new `POST /extension`. A worker that holds it acks no scheduled close. A counter also keeps every part on a time
  that its own authority has signed.
- **Test:** `LaterDeadlinesTest.laterSignaturesTakeNothingBack`, which failed before.
  `DeadlineTest.workersThatHoldAWholeExtensionAckNoCloseWhateverItsSignersAdd` failed before only for want of the route.
  `ExtendingTest.liarsWhoSignedCannotTakeItBackNorCanTheOneHonestSigner` covers the command. The first reproduction now exits with
  0 for both `back` and `jam`.
- **Cost:** Not measured.
