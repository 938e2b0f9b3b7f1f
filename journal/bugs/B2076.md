# B2076: The monitor trips a host's rate limit, and reports a changed page

State: fixed

- **Found by:** a model, as a tester of 0.6.0.
- **How it showed:** Behind nginx's limit of five requests a second, it printed `DIFFERS` for an intact site, and never got the scripts.
- **Cause:** It asked for each file in six encodings with no pause, and took the refusal for the page.
- **Fix:** It waits as `Retry-After` says, and doubles its gap between requests. Readers of a hosted record wait too.
- **Test:** `FinishedSiteTest.aLimitOnTheRateSlowsTheMonitorAndRaisesNoAlarm`, `refusalsThatNoPaceEndsStillDiffer` and `anAuditWaitsForAHostThatAsksItTo`.
- **Not chosen:** retrying every refusal. A browser runs an error page, so a host could then send its own page to a share of members, with status 429, and never be reported. Only seven refusals in a run are excused, and each is kept.
