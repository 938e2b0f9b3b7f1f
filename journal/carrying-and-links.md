# Carrying other sealers' ballots, and keeping a server's links few

## Carrying

A member whose sealer stops must be able to post through another server. But a replica cuts the allowance of a connection that brings it false ballots, so a server must not pass on junk.

| option | verdict |
|---|---|
| Check her signature only, and post on a second connection to each replica | Not built. Any member can sign junk, and so spoil that connection for all who hedge. It also doubles the links |
| Check the seal | Not built. A lying authority can seal junk |
| **Verify the whole ballot** | Chosen. It costs 160 to 410 µs by `quorate bench`, only for hedges, and needs no rule about whom to trust |

Anybody can copy a valid ballot from the log. So carried ballots have their own share of a round, and do not count at the gate. When too many wait, the oldest goes: a spare's ballot is never answered, and would otherwise keep its place.

A statement about opens was first signed only for sessions that lacked the masks that a ballot needs. Members then left healthy sealers that were lingering, at 1.5 handshakes a ballot in `far-one-slow-500`. So lingering counts too.
The price is that a liar which answers slowly can get honest statements for its own proof.

## A sealer that was cut off

Frames that the network had lost stayed owed until their time-out of 8 s, and a server that owed one got no probe. So a sealer whose links had returned could find every peer silent for seconds.
It now probes such a server twice a second, and writes off a frame once a later one is answered. The orders in that frame are still owed, so a liar gains nothing by answering only probes.

## Links

| for one server | before | now |
|---|---|---|
| `CloseWatch`, with 16 workers a replica | 160 links, 128 requests a second | 10 links, 8 requests |
| Proofs that a post came too late | up to 160 links | 10 |
| `Detector`, when one of an authority's 56 servers is late | 56 links, 560 probes a second | 3 links, 30 probes at most |

`CloseWatchLinksTest` and `DetectorTest` count the first and the last at two sizes. The other figures are arithmetic.
While all three of its servers are late, a sealer tries one more at gaps that grow to 10 s. A new one counts only once it has answered in time. Taking it for healthy would send members' orders to each dead server in turn.
