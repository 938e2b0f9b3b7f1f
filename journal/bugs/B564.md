# B564: Two registrars can never finish a request whose spare a lost log had used

State: fixed

- **Found by:** a model, as the tester of the fix of [B500](B500.md).
- **How it showed:** Registrar 2 posted a replacement, and the board lost it before registrar 1 had looked. The old code voted. Registrar 1's next request, for another member, was refused with "names a spare that is taken", and a request cannot be withdrawn.
- **Cause:** Registrar 1 took the change for refused, and offered its spare again. Registrar 2 had sent out her half.
- **Fix:** The first of two registrars takes such a spare last.
- **Test:** `LostChangesTest.aSpareThatTheSecondRegistrarHasUsedIsNotRequestedAgain` failed before.
- **Left:** It can still happen once no other spare is left. That member keeps the code that she has.
