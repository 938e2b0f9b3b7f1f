# B48: Small faults of the pages

State: partly fixed

- **Found by:** a model, as the trial in a browser
- **How it showed:** An offline reload forgot her. A second tap left without voting. Steady taps were all ignored. A verdict stayed on the receipt page, and a second receipt was passed over. The status page was stale on her return, and claimed a result that did not exist. Being offline was blamed on the servers. A lost receipt could not be had once the nodes were off. The demo's relay refused look-ups.
- **Cause:** Each had its own small cause.
- **Fix:** Each of those is mended. For the lost receipt, a mirror writes `positions`, and the page proves the entry from the tiles and makes her receipt. The demo's relay gives a probe 2 s, so that paused nodes do not hold a browser's six connections; that has no test. **Still open:** a ballot that is left open looks live for up to two minutes after the close, until she reviews it. A receipt that a mailer has wrapped at 72 columns is refused. Back does nothing after Review, Back, Forward and Review. Words break on a narrow result page. `quorate result site` does not find `site/record`.
- **Test:** `mishaps.test.ts`, and in `next-person.test.ts` "a reload while she is offline...". They failed before the fixes, but those of the status page and of the lost receipt only on the way to their assertions. The wrapped receipt has an expected-failure test there.
- **Cost:** A mirror reads its log once more, and writes 4 bytes for each member.
