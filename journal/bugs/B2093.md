# B2093: Continue takes away a test's key, and an honest device fails

State: fixed

- **Found by:** a model, trying 0.6.0 as a new user would.
- **How it showed:** She scanned the second square and pressed Continue before typing the key.
- **Cause:** Only "Change my answers" warned her.
- **Fix:** Each way out of an unsettled square gives the warning.
- **Test:** `device-check.test.ts`, "Continue warns her".
- **Cost:** One more press after each test, since the first device cannot know what the second has.
