# B48: Small faults of the pages

State: fixed

- **Found by:** a model, as the trial in a browser
- **How it showed:** An offline reload forgot her. A second tap left without voting. Steady taps were all ignored. A verdict stayed on the receipt page, and a second receipt was passed over. The status page was stale on her return, and claimed a result that did not exist. Being offline was blamed on the servers. A lost receipt could not be had once the nodes were off. The demo's relay refused look-ups. An open ballot looked live for two minutes after the close. A wrapped receipt was refused. Back did nothing after Review, Back, Forward and Review. Words broke on a narrow page. `quorate result site` did not find `site/record`.
- **Cause:** Each had its own small cause.
- **Fix:** Each of those is mended. For the lost receipt, a mirror writes `positions`, and the page proves the entry from the tiles and makes her receipt. The demo's relay gives a probe 2 s, so that paused nodes do not hold a browser's six connections; that has no test. An open ballot says hello again every 10 s, unless its sealer asks for a rest, and servers ask f + 1 replicas for the close each second. Both readers of receipts join a name that was wrapped. Review adds no second entry to the history. A question is never narrower than its longest word. A site's folder stands for its record.
- **Test:** `mishaps.test.ts`, and in `next-person.test.ts` "a reload while she is offline...". They failed before the fixes, but those of the status page and of the lost receipt only on the way to their assertions. For the last five: three more there, `languages.test.ts` with a long word, `damaged.test.ts`, `PastedTest.aReceiptIsFoundAtWhateverWidth...`, `LineTest.oneRoundOfAsking...` and `aGreetingAsksForARest...`, and `NewUserTest.theSiteAddressIsEnough...`. Each failed before its fix.
- **Cost:** A mirror reads its log once more, and writes 4 bytes for each member. A reader costs her sealer a signature every 10 s, on the connection that she has, and a drill's voters send those hellos too; not measured. At a crowded or silent sealer she still learns of an early close only at her review, or after two minutes.
- **Tried and failed:** On paper, a shorter gap for everyone. A server that is short of sockets closes a reader's connection, so each hello would cost it a handshake at its peak.
