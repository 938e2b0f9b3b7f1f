# Firefox's pictures of the page

Firefox writes pictures of open pages to its profile, and one of her review shows her answers. In the source of ESR 153, two callers store a live tab's picture: the new-tab page's top and pinned sites, and the previews of Ctrl+Tab.
Both spare a page that came with `Cache-Control: no-store`. The manual asks for that header, but some static hosts cannot send it.

| option | top site ([B1336](bugs/B1336.md)) | pinned ([B1420](bugs/B1420.md)) | Ctrl+Tab ([B1573](bugs/B1573.md)) |
|---|---|---|---|
| The host sends the header | spared, by reading | spared, by reading | spared |
| **A large icon** | spared | pictured | pictured |
| **An address that nobody has pinned** | not tried alone | spared | pictured |
| **A service worker that adds the header** | spared, by reading | spared | spared |
| The header in a `meta` tag | not tried | not tried | pictured |
| `document.open()` with no close, since a page that is loading is spared | not tried | not tried | pictured |
| The same in a hidden frame | not tried | not tried | pictured |
| A page sent as `application/xml` or as XHTML | not tried | not tried | pictured |

The three in bold are in the page. Only the worker covers every path, but Firefox refuses it where cookies are blocked. The icon and the address then cover all but Ctrl+Tab ([B1574](bugs/B1574.md)).
Showing no ballot in that last case was not built: she would lose her vote for the host's fault.

A wrong guess: the first test of the address failed now and then, on any file in `thumbnails/`. The new-tab page loads its own copy of each pinned site, and pictures that. The test now paints the live page, and looks for the paint.

## What spares a page

Ctrl+Tab stores its picture unless `PageThumbs.shouldStoreThumbnail` says no. These are all of its exceptions in ESR 153:

| exception | can a static page bring it about? |
|---|---|
| A private window, an open find bar, or HTTPS with `browser.cache.disk_cache_ssl` off | No. Only she can. |
| An `about:` address, or a document with no channel | No. A site cannot put its page at the top of a tab that way. |
| A status other than 2xx, or `no-store` | Only through the host or a service worker. Some hosts serve a site's own `404.html`, but not all. |
| The page is still loading | Tried in the document and in a frame, above. |
| An `XMLDocument` | Tried with an XHTML root, above, and Firefox did not take it for one. Other roots were not tried: the whole site would have to be XML. |
