# B1722: Back from the status page warns her about changing her answers

State: fixed

- **Found by:** a model, as a tester of the device check.
- **How it showed:** She left her square for another page, came back by its link, and left again. Back then showed the warning of "Change my answers" in the square's place. At her review it showed the questions.
- **Cause:** The form took every arrival at an entry that was not the review's for a step back from the review.
- **Fix:** `Frame` tells a page only of moves within that page.
- **Test:** `device-check.test.ts`, "Back from another page finds her review and her square as she left them".
- **Cost:** None.
