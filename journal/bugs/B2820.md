# B2820: Servers with slack asked every reader for a hello at the peak

State: fixed

- **Found by:** `kestrel-sites-fail` [on 221 cores](../earlier-runs-at-the-peak.md#at-the-targets-size). No release had it.
- **How it showed:** A visit made 1.72 connections, where 128 cores gave 1.27.
- **Cause:** A light said *quiet* whenever its server used under a third of its cores. So the more slack an authority left, the larger the crowd that said hello. The server could not keep so many readers' connections, and they connected again.
- **Fix:** Quiet also needs at most 30 callers a second. [The journal](../second-handshakes.md#hellos-on-arrival) has the options.
- **Test:** `HellosTest`, `LightSourceTest` and `WaitingLineTest.callersAreFewOnlyUpToOneRateHoweverManySeatsAreFree`.
