# B1105: With a code whose amendment was lost, `vote` blames a slow board for ever

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** After a restore had lost a replacement, `vote` with the new code said "The board is slow to answer" until it was killed. The voting page was not tried.
- **Cause:** A worker answers a spare that is not activated with 503, since the amendment may be on its way. `vote` words that as slowness.
- **Fix:** When a post of a spare code has had no verdict for 4 s, and then at doubling gaps, her device asks the replicas for the amendment that activates it. If a quorum has none, she is told that the code is not active, and to go to the help desk. `vote` exits with 1 and keeps her ballot. The page goes on posting, and shows the receipt when it comes. A quorum is asked, since f + 1 could be liars and one that lags. The header `Early` was not used, since it also means that the deadline has passed.
- **Test:** `tabs.test.ts`, "a code whose amendment the board lacks is told so, and its ballot counts once that comes", for the page and for `vote`. `testdata/told/cases.txt` holds both to the same words.
- **Cost:** A few small requests, for spare codes only. The post is unchanged.
