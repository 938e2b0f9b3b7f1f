# B141: An outage that all authorities share puts healthy ones on standby

State: fixed

- **Found by:** a model, as the second tester of the fixes to closing
- **How it showed:** After 9 s in which no packet passed between authorities, 30 to 63 ballots had standby slots, in 5 outages of 5. All links had healed at one instant.
- **Cause:** A debt counted time in which nobody answered. When the first four links returned, the others owed the whole outage. A missing route also counted as a closed port, and so at once.
- **Fix:** Debts grow by `DebtClock`, a clock that stands still while the authorities that a ballot needs answer nothing. Such a time counts as a second at most. Only a refused connection or a garbled reply counts at once.
- **Test:** `DetectorTest.anOutageThatAllShareIsHeldAgainstNobody` and `RelayTest.sheWhoWaitsThroughAnOutageGetsEveryMask...`. `DetectorTest.outagesDoNotForgiveOneThatNeverAnswers` guards the other side. With the clock's stop taken out, three authorities were named, and she lacked two masks. The first reproduction passes: none of 628 ballots had a standby slot, over four outages.
- **Cost:** An authority whose machine has no route, or the wrong key, is waited for once, for 7 s. Where the others stall often, a silent one is named later.
- **Tried and failed:** On paper, forgiving all debts after an outage. Servers that stall often would then never name one that is dead.
