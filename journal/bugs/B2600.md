# B2600: An organiser keeps a host's secrets alive without end, and outside her quota

State: fixed

- **Found by:** a model, in reading the host's code.
- **How it shows:** She gives the set-up's last step to one authority and to too few replicas. That vote never has a result, so its keys were never erased. It also ran without pause from its close to its day of erasing. From that day it no longer counted against `--most-votes`, so she could do it again.
- **Cause:** Erasing waited for a result with no limit, and the quota went by the calendar and not by the vote's state.
- **Fix:** A vote counts until it is erased. [It has trouble from its day of erasing](../standing-service.md#crashes), until it has a result or the operator erases it. A first fix erased it after 30 days, which was [B2700](B2700.md). It runs for one day after its close, and then once a day.
- **Test:** `HostCallsTest.aVoteWithNoResultHoldsItsPlaceUntilItIsErasedByHand`, and `InterruptedSetUpTest`.
