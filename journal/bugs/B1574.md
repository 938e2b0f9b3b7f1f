# B1574: Ctrl+Tab saves a picture where Firefox gives the page no service worker

State: open

- **Found by:** a model, as what the fix of [B1573](B1573.md) left.
- **How it shows:** As B1573 did, if the host sends no `Cache-Control: no-store` and her Firefox also blocks all cookies, or takes over 10 s to install the worker.
- **Cause:** Only that header stops the picture, and only the host or a service worker can send it.
- **Test:** `thumbnails.test.ts`, "nor does Ctrl+Tab where storage is blocked", is expected to fail.
- **Tried and failed:** A `meta` tag, a document that never ends, a frame that never ends, and a page in XML or XHTML. Firefox saved a picture of each.
- **Why it stays:** [Firefox's source](../firefox-pictures.md#what-spares-a-page) has no other exception that a static page can bring about. Waiting for the worker with no limit would mend the slow link, but leave no ballot in a browser whose worker never starts.
