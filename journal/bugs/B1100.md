# B1100: Changing her answers makes the checker fail an honest device

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** She scanned a square, went back to her answers, and scanned the next. The checker said that the check had failed. If she had chosen to cast the first, it said that the logged ballot was another.
- **Cause:** The checker takes every dropped mark for cheating, and the first device offers "Change my answers" beside a mark.
- **Fix:** The checker still stops at a second mark, or at a logged ballot with another mark. It now asks whether going back was her own idea, and fails unless she says so. The answer is given on the second device, and no link can give it. After a yes she tosses again for the new mark, or reads that the cast ballot was not checked. The first device tells her to scan anew. `check-device` asks the same at a second mark.
- **Why a liar gains nothing:** A drop helps a device only if it follows from her coin. One that she chose herself does not. She could always press Start again to the same effect. Only she can tell the two apart: a liar that drops a mark at Test sends the checker just what an honest device sends when she goes back.
- **Test:** `device-check.test.ts`, "an honest device passes, whatever she had chosen when she went back". Its two tests of a lying device still end in a failure. `TerminalCheckerTest`.
- **Cost:** One more press. A member who says yes untruly is not protected.
