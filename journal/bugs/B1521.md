# B1521: `status` blames the count when only the board is off

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** With every replica stopped and every authority running, `status` also said that the count had no authorities.
- **Cause:** A counter that reaches no board is `cut_off`, and was not counted.
- **Fix:** While no probe gets through the board, a counter that lacks only the board counts as ready.
- **Test:** `StatusProbeTest.countersThatLackOnlyTheBoardAreNotBlamedWhileItIsOff`.
