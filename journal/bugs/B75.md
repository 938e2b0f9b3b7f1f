# B75: The monitor passes a page that is changed for every browser

State: fixed

- **Found by:** a model, as the tester of the clients
- **How it showed:** A host served a page with Yes and No swapped as the Brotli variant, with status 203, or at `/?lang=en`. Chromium ran it, and
  `monitor --page` did not say `DIFFERS`.
- **Cause:** The monitor asked only for gzip, took every status but 200 for an error, and never asked for the address in members' links.
- **Fix:** It asks for each file with a browser's whole `Accept-Encoding` and with each encoding alone, and decodes Brotli and Zstandard with two
  new libraries. What it cannot decode is "cannot check". It compares the body of every 2xx, and asks for each page with each language's `?lang=`.
- **Test:** Four tests of `FinishedSiteTest`, such as `theMonitorReadsEachEncodingThatABrowserAsksFor`. Before, the verdict was "the same", or
  "unreachable" for status 203.
  The first reproduction now exits with 0.
- **Cost:** Six requests for each address in place of one, and one more address for each page and language.
