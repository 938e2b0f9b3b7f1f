# B1042: The status page shows paper counts and groups that no ballots could give

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Counts that the paper officer's key had signed showed 1,000 votes from two envelopes. A changed `record/result` showed a section with −1 votes.
- **Cause:** `readPaper` checked the signature and the head alone. `isPossible` was applied to the online totals, and not to groups.
- **Fix:** `arePossible` bounds every group, online or on paper. In version 3 the page also compares the site's counts with the openings in the certified log, and its ballots with the log's size. [B510](B510.md) says why no page can catch a host that means to lie.
- **Test:** `paper.test.ts` changes the result in eight ways, and has each byte of the paper figures raised and signed.
- **Cost:** One multi-scalar product for each opening, and only while the authorities give no result.
