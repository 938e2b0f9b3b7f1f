# B1100: Changing her answers makes the checker fail an honest device

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** She scanned a square, went back to her answers, and scanned the next. The checker said that the check had failed. If she had chosen to cast the first, it said that the logged ballot was another.
- **Cause:** The checker takes every dropped mark for cheating, and the first device offers "Change my answers" beside a mark.
- **Fix:** "Change my answers" and the browser's Back no longer drop a mark. The first device has her test it, unless she says that she has not scanned it, and finish a test that she has begun. The checker lets her test a mark that she had chosen to cast. What she says on the first device cannot make a check pass.
- **Tried and undone:** The checker asked whether going back was her own idea. That let a liar through ([B1431](B1431.md)).
- **Test:** `device-check.test.ts`, "an honest device passes, whatever she had chosen when she went back".
- **Cost:** One more press to go back, and a test if she had scanned the square. That test shows the second device the answers that she is about to change.
- **See also:** [B1720](B1720.md), [B1721](B1721.md) and [B1724](B1724.md), for a square that is lost in other ways.
