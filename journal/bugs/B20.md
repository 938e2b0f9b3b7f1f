# B20: A damaged file is read as absent, so its guard opens

State: fixed

- **Found by:** a model, as the design review
- **How it showed:** By reading only: with a damaged opening, head, hold or signature, a node acted as if it had never had one.
- **Cause:** Each reader gave "empty" for both.
- **Fix:** With no whole copy of its opening, a counter signs none. With a damaged hold it signs no close until its operator gives
  a new word. A damaged signature counts as the one that it is named for, until another counter sends it. With a damaged head, a
  counter or worker answers `/saved-checkpoint` with 503, and not "none". A counter reports each as `damaged`. The stamp is left
  as it was, since rot on a quorum would look like copies. A head file with one whole slot is not called damaged, since a torn
  write looks the same.
- **Test:** `CounterRestartTest.withBothCopiesOfItsOpeningDamagedItOpensNoLog` and `aDamagedHeadIsNotTakenForNone`, and
  `LaterDeadlinesTest.aDamagedHoldKeepsTheCloseBackUntilTheOperatorGivesANewWord` and
  `aDamagedPartOfAnAgreedExtensionHoldsTheCloseUntilAnotherCounterSendsIt`. All failed before. There was no reproduction.
- **Cost:** A damaged hold needs a command from its operator.
