# B241: A deleted address blocks `roll replace --out`

State: fixed

- **Found by:** a model, as a lead from an earlier pass.
- **How it showed:** Her address was deleted in the file of codes, since she needs a letter. `replace --out` then asked for the right address, and she had none.
- **Cause:** An empty `--email` changes nothing. Any other text got through, but stayed in her record as an address.
- **Fix:** `none` removes her address, and the refusal says so.
- **Test:** `CorrectedAddressTest.oneWhoseAddressWasDeletedCanHaveHerNextCodeInALetter` failed before, as the refusal named no way out.
- **Cost:** None known.
