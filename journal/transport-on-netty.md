# The transport, on Netty itself

## The problem

With a connection for each member, 0.2.0 kept up at 4,500 a second and then collapsed, with its servers 30 to 45% idle. A node had one
public event loop for every four cores, so a 4-core server did all its handshakes on one thread. Each port was capped at 10,000
connections whatever the process could hold, and kept an idle one for ten minutes, long after a home router had forgotten it. And three
of [the faults of a full connection](congested-connections.md) had been mended by reaching into Vert.x's internal classes.

## What it costs

`TransportBench` runs a server and a client in two processes, one thread each, with 600 bytes each way. CPU is the whole process's, on a
shared AVX-512 machine.

| µs of CPU at the server, and at the client | 0.2.0 | Netty itself |
|---|---|---|
| A connection with one exchange | 305, 381 | 275, 364 |
| An exchange, alone | 45, 91 | 40, 85 |
| An exchange, 64 at once | 5.3, 7.1 | 3.1, 4.2 |
| A message that wants no answer | 5.0, 6.3 | 0.9, 1.6 |
| An idle connection: bytes of heap, and other resident bytes | 9,915 and 8,581 | 7,673 and 8,201 |

That is one run of each, side by side, before the compression below was turned off.

We expected more from a connection. A profile of the new server shows why not: 56% of it is BoringSSL and 23% the kernel, and only 10% is
Java. About a quarter of the whole is ML-KEM, which we kept, since browsers ask for it and it keeps recorded traffic unreadable. So the
gain for members at home comes from using every core, and from needing one connection where there were twelve.

The profile also showed 3% in zlib. Netty compresses the certificate chain anew for each handshake unless told not to.

## Choices

| for | option | verdict |
|---|---|---|
| HTTP/2 | Netty's multiplexer, with a channel for each stream | Not built. A pipeline for each exchange is the cost that we were leaving. |
| | Its connection handler and a frame listener | Chosen. There is no queue or writable flag for each stream, so nothing is left to strand. `CongestionTest` passed unchanged, with no workaround. |
| Messages between nodes | A second protocol, chosen by ALPN | Not built. It needs its own flow control, pings and limits, to save part of 3 µs. |
| | An HTTP/2 extension frame for messages that want no answer | Chosen. It shares the connection and its guards, and costs a third of an exchange. |
| Accepting | A socket for each loop, by `SO_REUSEPORT` | Not built. A second node on the same port would bind without complaint and take half the members. |
| | One socket, dealt out in turn | Chosen. |
| Tickets | For members who come back after reading | None. Resuming still needs the key exchange, saves only the signature, and links her visits. |
| Idle connections | 20 s, falling to 0.5 s as the limit nears | Used in 0.3.0. A member reads for longer than that, so she paid for two handshakes. |
| | 3 min, and the oldest go when room is short | Chosen. One costs 7 KB of heap and 6 KB more, so 13,000 take 170 MB. |
| Files | Hold each one open while it is sent | 12,000 stalled downloads would take the descriptors that members need. Each 64 KiB piece opens the file anew. |

## Overload

Two things kept 0.2.0 down once it was behind: handshakes for members who had already given up, and refused members all coming back after the
same half second, so that retries grew with the backlog.

This is what 0.3.0 did about them. [Handshakes and sockets](handshakes-and-sockets.md) has what replaced it.

A loop did eight handshakes and then served its open connections. That needs no estimate of capacity, so it also
fitted a node that had just restarted. Each refused member was given the next free turn.

The queue alone was not enough. With seven authorities on three cores (`scripts/measure-overload 3 3000`), receipts fell below 30 a second and stayed there,
in two runs; a third never finished warming up. The load generator ran out of its 20,000 files with under 5,000 members waiting: each had hedged to four sealers or more, and by the
figures above four handshakes cost nearly as much as a ballot. We had guessed that holding handshakes back would relieve a busy server. But a member cannot tell a held
handshake from a silent server, so she makes more. So a server held them on purpose only when its work was half a second late. Otherwise it answered at once: "try another" if
it alone was busy, and a turn if half of the others were too. She then waited on that connection. The price was that a lying sealer could hold her for four turns, about 21 s.

That change was never shown to help. On four cores (`scripts/measure-overload 4 2000`, three runs each, in turn) receipts ran at 66 to 300 a second before it and 146 to 374
after, in 5 s steps from the burst's start, and no run had drained when it was stopped. The test is too harsh to tell them apart: both were behind at 400 a second, before the burst, and
the one load generator ran out of files in every run, which itself makes members fail and start again. It needs separate machines.

On separate machines, 27,000 members a second for 10 s did not collapse and drained in about 35 s, but receipts dipped from 16,200 a second to 5,400. The load
generators were short of CPU and files then, and the servers turned few away, so the cause of the dip is not known.

## After a pause

On separate machines, the 10 s after three paused authorities and three replicas resumed were worse than the pause. A resumed process finds its sockets full of
work that nobody waits for. It now asks the kernel how old a hello is, and closes one of over 3 s unanswered. For a quarter of a second it also holds each request
for 20 ms, so that a cancellation further on in the socket is read first. A test shows both; their effect under load has not been measured.

## Time-outs on slow links

A total time-out fails a healthy download on a slow link. Progress on the request's own stream is not enough either, since its answer
may wait behind megabytes for earlier ones. Any bytes on the connection would be too much: a liar could starve one request for ever by
answering later ones. So progress is 4 KiB of this answer or of an earlier one, of which there are only so many.
