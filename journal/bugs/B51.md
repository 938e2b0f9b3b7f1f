# B51: Ignored notices, `join` on a thin uplink, a long notice, and departures from HTTP

State: fixed

- **Found by:** a model, as the review of the network layer.
- **How it showed:** `mirror`, `audit` and `monitor` ignored `election/notices`. `election join` ended with "the request took too long to arrive" under 0.85 Mbit/s. An authority answered 413 to a long notice. HEAD gave a length of 0, an absolute target got 404, a request with no Host got 200, and a method with a space in it matched a route and logged a stack trace. `/own/1/settled` answered other replicas. A sealer passed a replica's headers on to the member.
- **Cause:** a piece of 1 MiB had 10 s to arrive, and 408 was final. An authority's longest body was its longest ballot. Routes were matched on the method and the path as one string. The rest were omissions.
- **Fix:** the commands read the notices (see B3). Pieces start at 32 KiB, double while they are quick, and halve at a 408. Whatever serves `/notices` takes a notice's length. The departures from HTTP are mended, the route asks who calls, and a sealer passes on the status and the body only.
- **Test:** `ThinUplinkTest` (the same refusal), `SocketsTest.aPortThatTakesOnlyShortBodiesReadsANoticeOfTheLongestLength` (413), `HttpRulesTest` (all six failed) and `LyingOriginTest.anotherReplicaMayNotAskWhatASiblingMay` (200). The sealer's headers have no test. The first reproductions of the thin uplink and of the small things pass.
- **Cost:** not measured. An HTTP/1.1 health check must now send a Host header.
- **Left:** with both units on one machine, the election folder's `.index` is the authority's, so the replica has no cache.
