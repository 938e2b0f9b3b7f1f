# B2097: Leave and a change of language lose her place

State: fixed

- **Found by:** a model, trying 0.6.0 as a new user would.
- **How it showed:** Leave did nothing where `confirm()` is suppressed, and led to the browser's error page offline. A change of language dropped a typed code.
- **Cause:** The page relied on the browser's dialog, and on reloads. A typed code must not outlast a reload, since that puts it on disk.
- **Fix:** The question is a view of the page. Leave reloads only if the site answers. A language is changed in place.
- **Test:** `leaving.test.ts`; `slips.test.ts`, "a change of language keeps".
- **Cost:** After a Leave while offline, the last member's secrets are dropped but the page is not loaded afresh.
