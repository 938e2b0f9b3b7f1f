# B3: Workers that a notice added are not asked

State: fixed

- **Found by:** models, as the review of the network and of the count, the first check of the promises and the design review
- **How it showed:** `restore` dropped a ballot whose receipt an added worker had given. A board whose quorum needed an added
  worker gave receipts, and never closed.
- **Cause:** There were two lists of a node's processes. `Endpoints` had the definition's alone, and was the easier to call.
- **Fix:** `Endpoints` lists no workers or servers any more, so every caller uses the address book, at the time of each question.
  The survey lists processes again after each round of answers, and does not count an answer that names notices which it could not
  fetch. Readers of the record take turns by organisation, and count each once, since one can add 255 workers. `mirror`, `audit`
  and `monitor` read `election/notices` and ask the board for more, which is a part of B51.
- **Test:** `AddedWorkerSurveyTest`, whose four tests failed before: the survey "passed, having asked only" the definition's
  nodes. `AddedWorkerTest` covers the counter, and was not run on the old code. The first reproductions of net 6 and net 7 now
  exit with 0.
- **Cost:** Not measured.
