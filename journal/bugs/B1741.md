# B1741: A portal's answer with no ID token gives a bare error

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The provider answered with an access token alone, and the member got the status 500. Nobody was signed in.
- **Cause:** The library reads such an answer as a success, and `Portal` validated a token that was null.
- **Fix:** The sign-in fails with its usual page, and the desk's output says why.
- **Test:** `PortalTest.anAnswerWithNoIdTokenSignsNobodyIn`.
- **Cost:** None.
