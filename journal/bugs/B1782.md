# B1782: On slow links, a worker never gets the ballots of the last bundle

State: fixed

- **Found by:** a model, looking for the mistake of [B1781](B1781.md) elsewhere.
- **How it showed:** 240 ballots were cast while replica 1 of four was down. It started on links of 400 kbit/s, and after 150 s still said "stored ballots are damaged or missing". On fast links it was healthy in 2 s. Nobody lied.
- **Cause:** A search starts with 5 s for each replica, and gets more when searches have been slow. `OpenBundle` counted only those that succeeded, so it never got more.
- **Fix:** It counts every search, as `Bundler` does. In the same case the replica was healthy after 46 s, in one run.
- **Test:** `SlowLinksTest.aStartGetsTheLastBundlesBallotsThoughTheyComeSlowly`.
- **Cost:** After failed searches, a holder that is slow on purpose is waited for longer. A tester's wiped replica, with 1.6 MB to fetch at 1 Mbit/s, was healthy after 41 s, and after 108 s with one peer that trickled.
  [B2280](B2280.md) has the fix.
