# B1523: A lying helper can spoil her session with a mask that she did not ask for

State: fixed

- **Found by:** a model, as a tester of [B1271](B1271.md)'s fix.
- **How it showed:** Helpers added a proven liar's mask to their answers. Every member voted, but each needed 3 to 5 sessions.
- **Cause:** She took every note in a helper's answer.
- **Fix:** She takes only those that she asked for, in Java and in the page.
- **Test:** `EscrowTest.aHelperCannotSpoilHerSessionWithAMaskThatSheDidNotAskFor`, and in `escrow-session.test.ts` the test of the same name.
