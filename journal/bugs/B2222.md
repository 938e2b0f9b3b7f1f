# B2222: In a backlog she waits ten seconds for a server that has stopped

State: fixed

- **Found by:** `kestrel-rough-evening`, on 128 cores of the older kind
- **How it showed:** While sites failed in a backlog, the slowest members spent 4 to 13 s on requests that never had a word.
- **Cause:** A server with no light was given the proven wait as its line, so she allowed it twice that. Busy peers take seconds to name it, and with three down all four must.
- **Fix:** A server with no light gets no time for load. A site that hides lights gains nothing new by this: with three liars it could already make the proven wait zero.
- **Test:** `HedgingTest.inAProvenLineSheLeavesAServerOnceItsLightHasGone`. The fix has not been measured on separate machines.
