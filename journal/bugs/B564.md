# B564: Two registrars can never finish a request whose spare a lost log had used

State: fixed

- **Found by:** a model, as the tester of the fix of [B500](B500.md).
- **How it showed:** Registrar 2 posted a replacement, and the board lost it before registrar 1 had looked. The old code voted. Registrar 1's next request, for another member, was refused with "names a spare that is taken", and a request cannot be withdrawn.
- **Cause:** Registrar 1 took the change for refused, and offered its spare again. Registrar 2 had sent out her half.
- **Fix:** The first of two registrars requests each spare only once.
- **Test:** `LostChangesTest.aSpareThatTheSecondRegistrarHasUsedIsNotRequestedAgain` and `norIsItRequestedWhenNoOtherSpareIsLeft` each failed before.
- **Cost:** A request that a ballot overtakes uses up its spare, as it would have if it had won.
- **Tried and failed:** Taking such a spare last. The bug came back once no other was left, and the stuck request would also bar that member's revocation.
- **Since:** A request can be withdrawn ([B918](B918.md)).
