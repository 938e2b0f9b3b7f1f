# B1044: Without the paper officer's one key there is no result

State: fixed

- **Found by:** a model, by reading.
- **How it showed:** If her key was lost, or she did not sign, the record gave the online figures and no decision.
- **Cause:** The definition named one key for the paper counts, and only it could check an envelope.
- **Fix:** In [version 2 of paper voting](../signed-envelopes.md) the threshold of authorities can appoint a deputy. Earlier elections are [B1244](B1244.md).
- **Test:** `SignedEnvelopesTest.aDeputySignsOnlyIfTheThresholdOfAuthoritiesAppointHer`, and the `paper.test.ts` of the page and of the verifier.
- **Cost:** The command `paper appoint`. That many authorities together could have the paper recounted by a deputy of their own, in public.
