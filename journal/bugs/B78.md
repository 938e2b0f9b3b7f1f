# B78: A cached page of the last election refuses her new code

State: fixed

- **Found by:** a model, as the tester of the clients
- **How it showed:** A host with default caching served a second election at the same address. Her browser showed the old page: closed, and her code mistyped.
- **Cause:** Nothing made a browser ask for the HTML again.
- **Fix:** A page that came from the cache, or that finds a code's check wrong, asks its host for the HTML. If that names another election, it reloads with her link. Hosts are also asked to send `no-cache`, which a cached page of 0.4.0 still needs.
- **Test:** `mishaps.test.ts`, "a page of the last election...". It failed before the fix. The first reproduction passes.
- **Cost:** One conditional request for a page that came from the cache.
