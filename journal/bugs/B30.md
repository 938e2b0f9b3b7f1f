# B30: A valid record is called invalid without proof

State: fixed

- **Found by:** models, as the review of the count and the trial as a returning officer; and the project's own journal
- **How it showed:** `audit --replicas` said "NOT valid" when one replica lacked a bundle and the others were busy, and so did `audit` on a host that answers any
  unknown path with its front page. The second verifier withheld the tally for one bad receipt, or one that was later than the copy.
- **Cause:** One source's wrong answer outweighed all the others' silence. A web page was read as a file of the record. A receipt's fault was thrown as the record's.
- **Fix:** A wrong answer is confirmed only if every source gave one, and otherwise `audit` gives an error and no report. A web page in a file's place counts as status 403
  does, which proves nothing. The second verifier lists receipts apart, and exits with 3 for a wrong one and 2 for one that it cannot check.
- **Test:** `NoVerdictTest`, of which ten cases got a report before. `RecordOnASiteTest` finds the record on such a host. `version1.test.ts` expected status 1 for a changed
  receipt, and now expects 3, the tally and the other receipt's position.
  The reproduction on a host that falls back now exits with 0.
  So does the review's test of one bad source.
- **Cost:** Not measured.
