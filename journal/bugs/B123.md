# B123: A stale mirror makes the receipt page say that the record lacks a logged ballot

State: fixed

- **Found by:** a model, as the tester of the fixes to the page
- **How it showed:** With a copy older than her ballot and f replicas behind, or with one replica and no fault, her good receipt was called missing.
- **Cause:** The fix of B76 counted the mirror as one of f + 1 witnesses, and old heads as current.
- **Fix:** The mirror counts only beside a result. Otherwise it takes a quorum of replicas, which includes an honest signer of her head.
- **Test:** `mishaps.test.ts`, "a copy of the record that is older than her ballot...", which failed. The first reproduction passes.
- **Cost:** none known
