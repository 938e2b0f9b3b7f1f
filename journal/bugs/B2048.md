# B2048: The portal takes another client's token, and fails with usual providers

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A token whose `azp` named another client signed her in. A provider with only ES256 or `client_secret_post`, or a clock 90 s ahead, failed every sign-in.
- **Cause:** The desk assumed RS256, `client_secret_basic` and the library's 60 s, and the library does not read `azp`.
- **Fix:** `OpenIdProvider` follows the provider's settings, and refuses at the start what it cannot use. It allows five minutes, and checks `azp`.
- **Test:** `PortalTest`.
- **Cost:** None.
