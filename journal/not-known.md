# "Not known" on the voting page

Two silences were read as answers. A look-up that timed out was "she has not voted" ([B2090](bugs/B2090.md)), and any failed request was "too few servers" ([B2091](bugs/B2091.md)).
The options below were weighed by reasoning. Only the chosen ones were built, and their load at a peak was not measured.

## Whether she has voted

| option | why not, or why |
|---|---|
| A longer time-out at the sealer | It holds her greeting, and so her ticket. Any limit is passed by a stopped replica, and the miss would still read as "no". |
| Every page asks the replicas | f + 1 more handshakes for each member: 36,000 a second at 9,000 members a second and ten replicas. |
| A page asks the replicas after one miss | When three sites fail, many look-ups miss at once, and the rest of the board gets those handshakes just then. |
| Only ask the sealer again | It costs no handshake. But a sealer that is always over 100 ms from an answer never gives one. |
| **The sealer three times, then the replicas; in a crowd only at her press** | Chosen. A dead replica costs one cheap request, and a slow machine still ends in an answer. |

The header marks the answer and not the miss, so a greeting that was never looked up, or a proxy that strips headers, gives "not known".
The header is one node's word, so the page never says "you have not voted". It only stops saying that it has not checked.
The first line of that warning keeps its room when it goes, or the answers would move under her finger on every visit.

A terminal's members are few, so it asks the replicas at once and needs no header.

## Whose silence it is

`navigator.onLine` is true behind a dead router, and false on a machine that has only a loopback. So the page asks the site's own host, which is cheap to ask and is no party to the count.
That also names a third case, a network that passes the site and blocks the nodes, as a proxy without TLS 1.3 does.

A return of her connection starts her pace afresh, since the failed tries never reached a server. A return to the tab only ends the present gap, or flipping tabs would buy a crowd's members new quick tries.
For 10 s after a return the page blames nobody, because the client's last verdict on the servers dates from the loss.

## A change of language

It was a reload, and a typed code may not outlast one: each store that survives a reload is written to disk. So the words are now fetched and the views drawn again. The checker and the preview hold no code, and still reload.
