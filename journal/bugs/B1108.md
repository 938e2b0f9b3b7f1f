# B1108: Firefox waits a minute on connections that were dropped in silence

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** She looked at Status, her connections were then dropped as by a NAT, and she cast. The receipt took 57 to 66 s, against 7 s for `vote`. Near the end of voting that could cost her the ballot, which was not shown.
- **Cause:** Firefox puts each retry on the same dead HTTP/2 connection, until it gives that up itself. With HTTP/2 turned off in Firefox, the receipt took 6 s.
- **Fix:** With its public certificate a node now prefers HTTP/1.1, in which giving up a request closes its connection. Nodes and commands keep HTTP/2. The proxies in `deploy/` pass TLS through, so it holds behind them.
- **Tried and failed:** Making the page open a new connection. Firefox used the old one with `cache`, `keepalive`, `priority`, `mode` or `credentials` changed, and from XMLHttpRequest, two kinds of worker and a sandboxed frame. Only a dot after the host's name gave a new one, which an IP address cannot have.
- **Test:** `ConnectionLifeTest.aBrowserGetsAProtocolInWhichItCanLeaveADeadConnection`.
- **Cost:** A browser's headers are not compressed, and requests that it makes to one node at once each take a connection. The status page does so. A page can still spend one try on each dead connection.
