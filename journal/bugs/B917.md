# B917: "Go to my ballot" revokes her code and does nothing, if the site redirects

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** `--site` answered 301 to another origin. In Chromium the button replaced her code, and the page stayed as it was.
- **Cause:** The policy lets the form lead to one origin, and Chromium applies that to every redirect.
- **Fix:** The button is answered with a page that has her link, and a `Refresh` header that follows it. That is no part of the form, so the policy now allows forms to lead to the desk alone.
- **Test:** `DeskPagesTest` follows the header. The reproduction in Chromium passes.
- **Cost:** None.
