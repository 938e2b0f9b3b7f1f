# B2092: Another link drops a ballot that is being cast

State: fixed

- **Found by:** a model, trying 0.6.0 as a new user would.
- **How it showed:** She pressed Cast while offline, so no ballot was made yet. The next member opened a link in that tab, and her answers were gone with no word.
- **Cause:** Only Leave asked before it dropped a ballot.
- **Fix:** A link asks too, and opens by itself once her ballot is saved.
- **Test:** `leaving.test.ts`, its first three tests.
- **Cost:** None.
