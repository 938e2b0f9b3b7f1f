# B1501: Liars with several workers can take every verifier's place

State: fixed

- **Found by:** a model, as a tester, by reading.
- **How it showed:** In a test of `BatchCertifier`, two of seven replicas stored a batch at once and held every request to verify it. The batch got no certificate, though five honest replicas were up. By reading, that lasts while the liars beat, which is a minute. It was not shown on real processes.
- **Cause:** The limit of 2f + 1 verifiers counted requests, and each of a liar's workers could hold one.
- **Fix:** It counts replicas, and none is asked to verify a batch while it owes that already.
- **Test:** `BatchCertifierTest.liarsWithManyWorkersDoNotTakeEveryVerifiersPlace`.
- **Cost:** If the worker that was asked hangs, its sibling is asked only once that request has failed. Other replicas are asked as soon as before.
