# B2075: A healthy board pages its operator at usual scrape intervals

State: fixed

- **Found by:** a model, as a tester of 0.6.0.
- **How it showed:** Scraped every 30 s, a busy board raised `QuorateBoardStalled`. At 60 s, `QuorateSheddingConnections` could not fire.
- **Cause:** The windows held one sample, which shows no change and no rate. The 10 s interval stood under `global`, which an existing Prometheus does not take over.
- **Fix:** The stall compares the last two samples, and no window is under three minutes. The job has its own interval.
- **Test:** `alerts-test.yml`, at 30 s and 60 s.
