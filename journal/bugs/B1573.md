# B1573: Firefox's Ctrl+Tab saves a picture of her answers

State: fixed

- **Found by:** a model, in reading Firefox's source for [B1420](B1420.md). It was then shown in ESR 153.
- **How it showed:** With "Ctrl+Tab cycles through tabs in recently used order" on, Firefox shows previews of her tabs. It wrote the page's to the profile's `thumbnails/`, if the host sent no `Cache-Control: no-store`.
- **Cause:** That path heeds neither the icon nor the address.
- **Fix:** In Firefox, if the host leaves the header out, the page installs a service worker that adds it, and reloads before it shows anything. `monitor --page` says when the header is missing. [The options](../firefox-pictures.md) have a page.
- **Test:** `thumbnails.test.ts`, "nor does Ctrl+Tab save one". It calls the function that the keys call, and stops the page's timer for the worker. `FinishedSiteTest.theMonitorSaysWhenPagesLackNoStore`.
- **Cost:** Firefox fetches the HTML once more, beside the page's other files. At a host without the header it loads the page twice on the first visit, and keeps the worker. The site has one more file.
- **See also:** [B1574](B1574.md).
