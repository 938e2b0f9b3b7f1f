# B1363: After Back, the desk says "Saved" and does nothing

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** She saved a title, then a wrong one, went back, and saved the first again. The page said "Saved", and the wrong title stayed. So did a wrong list.
- **Cause:** The first fix of [B1123](B1123.md) kept every answer for 12 hours, and Chromium's Back restores a page with its old random field.
- **Fix:** Only a sign-in's latest post is answered again, and only for 15 seconds. A new password is shown at an address of its own, so a reload posts nothing.
- **Test:** `RepeatedPostsTest`.
- **Cost:** None.
