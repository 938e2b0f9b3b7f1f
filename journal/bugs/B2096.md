# B2096: The idle lock ends a wait for the servers

State: fixed

- **Found by:** a model, trying 0.6.0 as a new user would.
- **How it showed:** After 15 minutes of "This page keeps trying" she was asked for her code, and told of answers that she had never given.
- **Cause:** A view that asks her to wait counted as a ballot left alone.
- **Fix:** While she has no answers, the 15 minutes begin when the ballot appears.
- **Test:** `leaving.test.ts`, "a long wait for the servers".
- **Cost:** A wait that is abandoned on a shared device ends in a live ballot, for 15 minutes. The members' pages say to press Leave.
