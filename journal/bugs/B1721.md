# B1721: One lost request fails the test of an honest device

State: fixed

- **Found by:** a model, in reading what the fix of [B1100](B1100.md) left.
- **How it showed:** Her device was offline when she pressed Test. It then offered only a new square, which the checker fails, though her sealer still had the session.
- **Cause:** The page and the terminal sent the test's request once.
- **Fix:** Both let her try the same test again. The mark binds the device however long it takes, so a liar gains nothing. As a tester asked, "Change my answers" now warns her there, as it does at a square.
- **Test:** `device-check.test.ts`, "a test that did not reach her sealer is tried again, and passes" and "she is warned before she drops a test that can be tried again". `CheckedTerminalTest.aTestThatDidNotReachHerSealerIsTriedAgain`.
- **Cost:** None.
- **See also:** [B1724](B1724.md).
