# B2072: A TLS port given as smtp:// hangs in silence

State: fixed

- **Found by:** a model, as a tester of 0.6.0.
- **How it showed:** A trial, and a clerk's page, waited five minutes with no word.
- **Cause:** Each side waited for the other to speak, under the one limit for all answers.
- **Fix:** The server has 30 s for each answer until the login. The message names the other scheme, for either mistake.
- **Test:** `PostfixTest.aPortOfTheOtherKindIsCalledSo`.
