# B2521: A server that was back called nobody for up to 15 s

State: fixed

- **Found by:** a model, reading what each machine sent in a drill on 72 machines. No release had it.
- **How it showed:** After 25 s cut off, six of nine servers only gave masks for 10 to 15 s, while the others had lines of 5 s.
- **Cause:** Its call was 25 s behind. Only an idle server's call catches up quickly, and one that gives masks at the peak is not idle. The simulator showed that after a pause. We did not see the real servers' lights.
- **Fix:** A server with no line never lags the time that `t` others have not called past.
- **Test:** `CallingTest.oneThatWasAwayAndHasNoLineCallsAsFarAsTheOthersAtOnce`.
