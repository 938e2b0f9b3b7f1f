# B1336: Firefox saved a picture of her answers

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** On a device that had shown the site before, she looked at another tab during her review, and came back. Her answers could later be read from a file in the profile's `thumbnails/`.
- **Cause:** Firefox pictures its top sites for the new-tab page, when their tab is selected. It leaves out those that have an icon of 96 pixels or more, and pages sent with `no-store`. The page had no icon.
- **Fix:** The page has a scalable icon, which needs nothing of its host. The manual also has the host send `no-store` with the HTML.
- **Test:** `thumbnails.test.ts`, with a control page that must be pictured.
- **Cost:** None known.
- **See also:** [B1420](B1420.md), for a site that is pinned to the new-tab page.
