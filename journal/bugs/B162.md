# B162: On a long link the pages call nodes silent that she can vote through

State: fixed

- **Found by:** a model, as a lead from B107
- **How it showed:** In a test whose round trip is 2.5 s, the status page found that no ballot could be cast.
- **Cause:** Readers waited 5 s and voters 8 s. A new connection takes three round trips, so readers failed from about 1.7 s.
- **Fix:** Every request waits for four of her round trips at least, up to the voter's 8 s.
- **Test:** `hours.test.ts`, "on a link that is long enough to vote over...", which failed.
- **Cost:** On such a link a silent node costs up to 8 s.
