# B2098: Five of the page's messages mislead

State: fixed

- **Found by:** a model, trying 0.6.0 as a new user would.
- **How it showed:** The last member's "now in the public record" stood above the next one's ballot. In the grace period she was told to return before the deadline. Success was red in a red election. With paper, the receipt page never said that the result covers a ballot. Behind a proxy without TLS 1.3, nothing suggested another network.
- **Cause:** Each was written for one case and shown in others.
- **Fix:** News of another code waits until she has left. Good news has its own colours. The receipt page reads the paper counts. The other two have new words.
- **Test:** `leaving.test.ts`, `tabs.test.ts`, `paper.test.ts` and `not-known.test.ts`.
- **Cost:** None.
