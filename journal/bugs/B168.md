# B168: A worker that lags holds a look-up for 10 s

State: fixed

- **Found by:** a model, in the check of the promises on starved cores. Look-ups of a member, the close and the credentials were answered after 4.6 to 7.5 s, where the board's API says 2 s.
- **How it showed:** the answers were right, and late.
- **Cause:** only the sequencer's poll had the 2 s. The worker then waited for its own log, or for a head over her entry, as a post does: for up to 10 s. Those times were taken at the client, so some were also handshakes that waited for CPU.
- **Fix:** one limit of 2 s on the whole look-up, after which it is 503.
- **Test:** `CredentialsPollTest.aWorkerThatDoesNotCatchUpRefusesInItsOwnTime` had no answer in 30 s.
  The storm was rerun at 303783e9 for 240 s, with 17 nodes, the load and a build on 4 cores. Its checker still exits with 1: 76 of 3,496 timed requests took 4.5 to 7.5 s at the client.
  Of those, 73 were sent in the first 3 s of the load, when the load's own process was cold and connecting to all ten replicas, and the other three in the next 20 s. None was late in the 4 minutes of faults that followed.
  The record does not tell a handshake's time from the worker's, so it neither shows the bug nor clears it.
  The checker also faulted 21 answers of `/health`. Those that it printed were a wiped replica's, which said `cut_off` while it was still catching up, so the 503 was right and its cause was not.
- **Cost:** a timer for each look-up. A member whose worker lags asks again, where she waited. Not measured.
