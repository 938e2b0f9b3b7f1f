# B96: A made-up code with her roll index opens her hidden ballot

State: fixed

- **Found by:** a model, as the tester of secrecy
- **How it showed:** After 15 idle minutes, a code of her index and zeros showed her answers and cast in her name.
- **Cause:** Only the index was compared, and the worker still held her key.
- **Fix:** The whole of what the code spells is compared. Any other code drops the ballot and stops its errand.
- **Test:** `next-person.test.ts`, "a made-up code...", which got "Review your answers". The first reproduction passes.
- **Cost:** none known
