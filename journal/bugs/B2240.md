# B2240: At a peak, a look-up that misses is never made again

State: fixed

- **Found by:** `line.test.ts`, on busy cores. No release had it.
- **How it showed:** A member who had voted came again at a peak. Her open was answered, and the page went on saying that it had not checked, until she cast.
- **Cause:** With lights that are not quiet she says no hello, and her open carries the look-up. A server gives the board 250 ms for that. The member's rules repeat only a hello's look-up.
- **Fix:** The page says that the look-up missed, and says hello once the lights prove no load. Java's member does not, so the terminal finds the earlier ballot only at her post.
- **Test:** `line.test.ts`: "an open whose look-up misses is followed by a hello".
- **Cost:** One handshake for each such member. Not measured.
