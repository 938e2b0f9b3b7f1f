# Leads on the board and on servers under stress

Models, as testers, left these leads after release 0.6.0. Each was seen once, or only read. "Read" below means that nobody ran it.

| lead | how it ended |
|---|---|
| A dead peer's unfinished bodies count for five minutes | A bug: [B1500](bugs/B1500.md). |
| A liar's workers can each take a verifier's place | A bug: [B1501](bugs/B1501.md). |
| One liar can fill the queue of peers' reads | A bug: [B1502](bugs/B1502.md). |
| `Pace.quote` may divide by zero | A bug: [B1503](bugs/B1503.md). |
| A worker that is cut off gives an old extension as the latest | A bug: [B985](bugs/B985.md). |
| `--worker 1` on worker 2's folder starts empty, with no refusal | Read, and not changed. Each worker has its own subfolder, so worker 2's files are not touched, and worker 1 catches up as on an empty disk. |
| Dead workers stay "quick" for entries other than ballots | Read. Since [B952](bugs/B952.md) each batch remembers who has let it down, whatever its kind, and asks the others in waves. |
| On slow uplinks, or short of CPU, members are told that too few authorities answer | Not tried. It costs time, and the words are wrong. |
| A server whose sockets are full does not answer `/health` on its public port | Not tried. By [the transport's limits](../docs/spec/transport.md#limits), no request in flight is cut to make room. |
