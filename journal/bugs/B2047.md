# B2047: The desk cannot start while the portal is down, and a second tab spoils a sign-in

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A restart failed, which also stopped the clerks. A member who had opened the portal twice could not sign in at the first tab.
- **Cause:** The provider's settings were fetched once, at the start. Each visit replaced the cookie from which the state derives.
- **Fix:** The settings are fetched again when a member comes. The cookie stays, and the state carries a random name for each sign-in.
- **Test:** `PortalTest.theDeskStartsWhileTheProviderIsDown`, `MembersPortTest.eachOfTwoTabsCanSignInAndNoOtherBrowser`.
- **Cost:** A mistyped issuer now gives a warning at the start, and not a refusal.
