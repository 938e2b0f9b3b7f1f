# B517: Members ask three dead authorities for help before a live one

State: fixed

- **Found by:** a model, with faults on real processes
- **How it showed:** With three authorities gone for good and another restarted, members who needed a helper for the second time waited up to 49 s.
- **Cause:** She put the authorities whose masks she lacked at the end of the current round of helpers. Those that an earlier fetch had passed were no longer in that round, and the next round began with whichever came first.
- **Fix:** She chooses among helpers whose masks she has, then among those that she still wants, and only then among those that `t` authorities lack. Version 3 has no helpers.
- **Test:** `StandbyRuleTest.sheAsksNoDeadHelperWhileALiveOneIsLeft`. The run on real processes was not repeated.
