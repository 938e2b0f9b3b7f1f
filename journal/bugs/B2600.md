# B2600: An organiser keeps a host's secrets alive without end, and outside her quota

State: fixed

- **Found by:** a model, in reading the host's code.
- **How it shows:** She gives the set-up's last step to one authority and to too few replicas. That vote never has a result, so its keys were never erased. It also ran without pause from its close to its day of erasing. From that day it no longer counted against `--most-votes`, so she could do it again.
- **Cause:** Erasing waited for a result with no limit, and the quota went by the calendar and not by the vote's state.
- **Fix:** A vote counts until it is erased. [Erasing waits 30 days](../standing-service.md#crashes), unless the operator says otherwise. It runs for one day after its close, and then once a day.
- **Test:** `HostCallsTest.aVoteWithNoResultHoldsItsPlaceUntilItIsErasedByHandOrAMonthLate`, and `InterruptedSetUpTest`.
