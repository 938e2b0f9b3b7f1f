# B1104: A ranking's error can be off the screen

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** On a phone with 12 options, or at 200% zoom, Review seemed to do nothing. Ranks that clash are not marked.
- **Cause:** The focus goes to the question's first list, and the error is below its last.
- **Fix:** A question's error sticks to the window's lower edge while its question is in view. Lists that clash or are empty are marked, and Review puts the focus on the first of them.
- **Test:** `device-check.test.ts`, "at 200% zoom a question's error is in view, beside the list that is wrong".
- **Cost:** None known.
