# B430: The monitor passes a page that a header changes

State: fixed

- **Found by:** a model, as the tester of the clients; the redirect by the model that fixed it, by reading
- **How it showed:** A host served the true files and a `Link` header with a style sheet, which swapped Yes and No in Firefox. `monitor --page` exited with 0.
  It also passed the true page with status 300 and a `Location`, which was not tried in a browser.
- **Cause:** Of a page's headers it looked only at `Refresh`. It is another way into [B75](B75.md).
- **Fix:** A page differs if a `Link` header holds the word `stylesheet`, or if it is a redirect that the monitor did not follow. Other headers are still not compared.
- **Test:** `FinishedSiteTest.theMonitorReportsAHeaderThatAddsAStyleSheet` and `theMonitorReportsARedirectThatItDoesNotFollow`. Before, the verdict was "the same".
  The first reproduction now exits with 0.
- **Cost:** A harmless `Link` header with that word in an address is reported too.
