# B261: A mirror gives up though most replicas are up

State: fixed

- **Found by:** a model, as the tester of the fix of B257.
- **How it showed:** `mirror --replicas` ended with "none of 4 sources answered" when the replicas were down for 6 s each, one at a time.
- **Cause:** A long download had another round only if a slow source had used its whole turn.
- **Fix:** It has another whenever any source delivered something, up to 12 rounds.
- **Test:** `SourcesTest.aLongDownloadGoesOnWhileAnyNodeDeliversThoughEachHasFailed` failed with that message. The first reproduction passes.
- **Cost:** None.
