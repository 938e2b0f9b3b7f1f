# B2046: Behind a proxy that ends TLS, the desk refuses every form

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Each form got 403, or each page 421. `HEAD /` got 404, and an address that was pasted with invisible marks got no link.
- **Cause:** The desk compared `Origin` and `Host` with its own loopback port. It compared the pasted text as it came.
- **Fix:** A port also answers under `--members-url` or `--staff-url`, and its cookies are then `Secure`. It still ignores `X-Forwarded-For`, which a client could write if the proxy does not. So members behind a proxy share one limit on tries.
- **Test:** `MembersPortTest`.
- **Cost:** None.
