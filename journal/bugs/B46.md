# B46: One unreadable file in `extensions/` stops a counter that says it is ready

State: fixed

- **Found by:** two models, as the review of the count and the design review
- **How it showed:** With a dead link there, the counter never counted again. A liar's flood of signatures made the same read
  fail, and leaked a path for each.
- **Cause:** Every round began by reading both folders, and any IOException was taken for the board's.
- **Fix:** The counter reads its own folder once, at the start. Reading the election folder cannot fail a round. An unreadable
  file is reported as `damaged`, and holds back at most the signature on the close.
- **Test:** `LaterDeadlinesTest.anotherAuthoritysUnreadableFileStopsNeitherTheCountNorTheCloseNorTheOpening`, which has the first
  reproduction's steps and timed out before. The flood was not rerun, since the code that raced is gone.
- **Cost:** None.
