# B402: On a long link a sequencer asks for the least chunk for good, and falls ever further behind

State: fixed

- **Found by:** a model, as the tester of the fix of [B262](B262.md), which brought it in.
- **How it showed:** With a round trip of 1.1 s and a few drops, a replica fetched about 13 entries a second of 25. Its `/health` was 200.
- **Cause:** The chunk grew only after an answer within a second.
- **Fix:** It grows to what would have come in 1.75 s at the rate of the last answer. On a thin link that settles below the 2 s of patience, and on a long one it keeps growing.
- **Test:** `FetcherTest.theChunkGrowsAgainOnALinkThatIsLongAndNotThin` got 4 KiB. `onAThinLinkItSettlesWhereAnAnswerStillComesInTime` guards the other side. The first reproduction now exits with 0.
- **Cost:** A round trip of over 1.75 s still keeps the chunk small.
- **Tried and failed:** On paper: subtracting the least round trip. Answers name no question, so a late one is timed from a later question.
