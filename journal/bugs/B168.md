# B168: A worker that lags holds a look-up for 10 s

State: fixed

- **Found by:** a model, in the check of the promises on starved cores. Look-ups of a member, the close and the credentials were answered after 4.6 to 7.5 s, where the board's API says 2 s.
- **How it showed:** the answers were right, and late.
- **Cause:** only the sequencer's poll had the 2 s. The worker then waited for its own log, or for a head over her entry, as a post does: for up to 10 s. Those times were taken at the client, so some were also handshakes that waited for CPU.
- **Fix:** one limit of 2 s on the whole look-up, after which it is 503.
- **Test:** `CredentialsPollTest.aWorkerThatDoesNotCatchUpRefusesInItsOwnTime` had no answer in 30 s. The storm was not run again.
- **Cost:** a timer for each look-up. A member whose worker lags asks again, where she waited. Not measured.
