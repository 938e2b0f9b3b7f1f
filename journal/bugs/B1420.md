# B1420: Firefox saves a picture of the voting page if it is pinned

State: open

- **Found by:** a model, as what the fix of [B1336](B1336.md) left.
- **How it showed:** With the site pinned to the new-tab page, and a host that sends no `Cache-Control: no-store`, a picture of the page appears in the profile's `thumbnails/`. One that is taken at her review has her answers.
- **Cause:** Firefox pictures pinned sites whatever their icon. By its source the header stops that, and only the host can send it.
- **Test:** `thumbnails.test.ts`, "nor does it if the site is pinned", is expected to fail.
- **Why it stays:** [The manual](../../docs/hosting.md) asks for the header, but nothing checks it. No fix within the page was tried.
