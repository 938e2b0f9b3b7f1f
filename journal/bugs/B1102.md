# B1102: In the device check, one slip casts answers that she made up for a test

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** "Cast my ballot" lies just under a "Test" of the same look, on a view with no answers.
- **Cause:** That Cast has no review of its own. The answers cannot simply stand beside the square, where the second device's camera would see them.
- **Fix:** The button beside Test is now a quiet one, and casts nothing. It shows her answers in place of the square, with Cast, "Change my answers" and the way back. The terminal has no such slip, since she types the word.
- **Test:** `device-check.test.ts`, "one slip beside Test casts nothing, and shows her answers without the square". `locks.test.ts` locks the new view.
- **Cost:** One more press.
