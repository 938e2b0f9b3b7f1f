# B1128: Some of the desk's pages are stale, or lead nowhere

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** An empty upload or a wrong staff name gave a bare page, and Back after a search the browser's error page. Preview showed an earlier list's count, and letters an earlier address. After the close, the desk took requests and promised links. No page said why the count waited, or what only a command can do. The language links led home, and tables ran off a phone.
- **Cause:** Several, each in its own page.
- **Fix:** A refusal returns to its form. A search has an address that does not hold its words. A list that has not passed its check stops the preview and the set-up. A preview is served only until the next edit. Letters are served only while their members' details and codes, the deadline and the election file are those that they were made from. At first they were only marked as old. The Result page shows what `status` says. Pages name the commands, and offer the lists of failed mails.
- **Test:** `DeskDraftTest`, seen failing; `DeskPrepareTest`, `DeskPagesTest` and `MailTroubleTest`. `DeskPagesTest.pagesNameTheCommandsAndKeepTheirPlaceInAnotherLanguage` has the hints and links, and `desk.test.ts` the narrow layout.
- **Cost:** After a restart of the desk, the preview and the letters are made again.
- **See also:** [B1424](B1424.md), for Overview's count of failed mails.
