# B88: A worker on a thin link to its sequencer never comes back

State: fixed

- **Found by:** a model, as the tester of the board.
- **How it showed:** at 1 Mbit/s, a restarted worker asked for the same first feed for 90 s, and stayed at one entry.
- **Cause:** a feed of up to 1.3 MB had to arrive whole in 3 s.
- **Fix:** a feed's request ends after 3 s without progress, and the follower has no limit of its own.
- **Test:** `SlowPartsTest.aWorkerComesBackThoughItsFirstFeedTakesLongToArrive`, which failed with "it never came to be that it is healthy". The first reproduction passes.
- **Cost:** not measured.
