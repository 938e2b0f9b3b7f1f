# B1574: Ctrl+Tab saves a picture where Firefox gives the page no service worker

State: open

- **Found by:** a model, as what the fix of [B1573](B1573.md) left.
- **How it shows:** As B1573 did, if the host sends no `Cache-Control: no-store` and her Firefox also blocks all cookies, or takes over 10 s to install the worker.
- **Cause:** Only that header stops the picture, and only the host or a service worker can send it.
- **Test:** `thumbnails.test.ts`, "nor does Ctrl+Tab where storage is blocked", is expected to fail.
- **Tried and failed:** [A `meta` tag, and a document that never ends](../firefox-pictures.md).
