# B201: After a short outage, one liar's trickle holds a reader for four minutes

State: fixed

- **Found by:** a model, by reading, in checking the fix of B200.
- **How it showed:** Every honest replica fails once, and a liar sends its answer just fast enough. A counter then waits for the liar alone, long after the others are back.
- **Cause:** Once it had asked every source, a reader only waited, and never asked one that had failed again.
- **Fix:** While a first answer is outstanding, it asks those that have failed again every 5 s.
- **Test:** `SourcesTest.aSourceThatHasFailedIsAskedAgainWhileAnotherHoldsItsAnswerBack` timed out before. It was not shown on real nodes.
- **Cost:** Not measured.
