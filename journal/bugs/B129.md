# B129: A mirror gives up on an honest host over a thin link

State: fixed

- **Found by:** a model, as the tester of the limits on peers
- **How it showed:** `mirror URL` of 34,000 members over a steady 128 kbit/s link ended with "comes too slowly", in 3 runs of 3. Release 0.4.0 finished.
- **Cause:** a download had 2 minutes for each MiB, meant as 70 kbit/s. But two downloads share the link, so the real floor was twice that.
- **Fix:** the time is multiplied by the smallest window of downloads, so it is 4 minutes. The reader still sets it.
- **Test:** `SourcesTest.downloadsThatShareAThinLinkEachHaveTimeForAMib` checks the sum only, and failed with "70 kbit/s needs PT3M59S". The first reproduction was rerun: both mirrors at 128 kbit/s exited 0, after 224 s at most, and 0.4.0 after 221 s.
- **Cost:** a lone source that trickles is waited for 4 minutes, where it was 2. A replica's bundles are B149.
