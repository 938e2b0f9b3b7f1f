# B1046: The paper officer can add an envelope for any member who did not vote

State: fixed

- **Found by:** a model, by reading.
- **How it showed:** Counts that listed such a member's index passed both verifiers.
- **Cause:** `envelopes` held bare indexes, and her key alone gave every envelope's code.
- **Fix:** In [version 2 of paper voting](../signed-envelopes.md) the code is the member's signature. `envelopes` publishes it, and both verifiers check it. Earlier elections are [B1244](B1244.md).
- **Test:** `SignedEnvelopesTest.thePaperOfficerCannotMakeUpAnEnvelope`, and the verifier's `paper.test.ts`.
- **Cost:** A code has 104 letters, not 8, so it is scanned. `envelopes` takes 72 bytes for each, not 4.
