# B202: A witness that answers just after a fork makes the board hide it

State: fixed

- **Found by:** a model, in running the scenario `backups`.
- **How it showed:** A board on snapshots logged a second close. Two paused counters then answered questions that were still open. The replicas stopped serving, so no counter could prove the fork. The second fix of B7 had brought this in.
- **Cause:** A replica heeded every answer, even one that came after it had stopped asking.
- **Fix:** Once it has logged something new, a new answer no longer stops it. Counters then halt, with evidence.
- **Test:** `WitnessTest.anAnswerThatComesAfterTheForkDoesNotHideTheSecondLog` timed out before, since the board had stopped. The scenario now passes.
- **Cost:** None: a later answer was never asked for.
