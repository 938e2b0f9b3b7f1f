# B2090: A member who has voted is shown an empty ballot

State: fixed

- **Found by:** a model, trying 0.6.0 as a new user would.
- **How it showed:** With one replica stopped, 6 of 70 new browsers got a live ballot and no word. On a busy machine 4 of 7 did. The guide tells her to enter her code again when she is unsure, so she took her vote for lost.
- **Cause:** Her sealer's look-up has one try of 100 ms. A miss gave the same greeting as a replica's "no ballot". `quorate vote` relied on that greeting too.
- **Fix:** The greeting has a header only when a replica has answered. Without it the page says that it has not checked, and goes on asking. The terminal asks the replicas itself. See [not-known](../not-known.md).
- **Test:** `not-known.test.ts`; `TerminalTest`, two tests of a look-up that fails.
- **Cost:** One request on her open connection for each miss. One stale or lying node can still end the check, and she then learns of her ballot at Cast.
