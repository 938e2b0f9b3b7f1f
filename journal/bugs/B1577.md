# B1577: The checker fails the honest device that she was told to move to

State: fixed

- **Found by:** a model, as a tester of the fix of [B1431](B1431.md).
- **How it showed:** Her first device could not finish a test. She pressed "Start again" and scanned another device's square. The checker failed that one.
- **Cause:** That fix kept the test due after "Start again", so the failure came one device late.
- **Fix:** "Start again" fails the unfinished test at once. The next device starts afresh.
- **Test:** `device-check.test.ts`, "a dropped mark fails with no question to her".
- **Cost:** None.
