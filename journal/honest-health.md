# Saying why a node cannot serve

## The problem

Readiness was one flag that meant "has caught up since it started". A replica cut off from all others kept it for good, an authority halted by a
fork looked like one that was starting, and `status` took any node with the right TLS key for this election's.

## Choices

| for | option | verdict |
|---|---|---|
| No quorum | Watch the round number | An idle board has no rounds. |
| | Count the peers that consensus has heard | It misses a replica that can hear and not send, and counts another election's replicas, whose heartbeats are unsigned. |
| | Ask each sequencer's `/health` every second | Chosen, and the answer names the election. We thought that it proved both directions, but an answer comes back on the caller's connection. |
| Nobody reaches it | Ask peers to call back | It needs a new route that makes a node dial out on request. |
| | Note who calls each peer port | Chosen. Sequencers are asked every second already, and now greet the workers' ports too. An authority has only its public port, so `status` sees what its peers see. |
| The wrong election folder | Believe any peer that names another | One liar would make every node unready. It takes f + 1. |
| A bad certificate | Refuse to start | Only for a key that does not fit. A replica that restarts the day after its certificate expired is still needed for the quorum. |
| A halted counter | Stop the process | Auditors need its evidence. It refuses POSTs and goes on answering GETs, and servers in other processes ask it every second. |
| `HEAD` and `OPTIONS` | Leave them to the general rules | They gave 404 and the preflight's 204, whatever the state, and load balancers use both. |
| Servers that are off | Need all of an authority's servers | It said that casting was impossible while members were casting. One is enough. |

`status` exits with 1 for a halt, a wrong folder or a bad certificate even while enough nodes are up, since none of them mends by itself. One lying
node can therefore make it fail, and is named in the table.

## Busy is not down

An overloaded server accepts connections and closes most of them before the handshake, so `status` would have shown the busiest evening as an outage.
It now asks again for 3 s, and then says `busy`. Counting a busy node as up was the first plan. But a TCP proxy treats a caller in just the same way when
its node is dead, and `status` would have exited with 0 for a dead cluster. So a busy node counts for neither side: if too few others answer, the message
names both causes. The other authorities' links are not shed, so their lists of who is silent settle it for a server.

Servers then began to let the kernel shed, and an overloaded port stopped closing connections: it ignores them. Against a full queue, `status` said `down` again after one try.
The simulator puts the odds of a try at 1 in 15 to 1 in 70. So `status` now adds a fresh connection every 25 ms, which is up to 150 in 5 s. By arithmetic that gets in 88 times in 100
at the worst odds, and it has not been measured in a real storm. Silence alone is now `unknown`, and only the other authorities' word makes it `busy` or `down`. Replicas do not report on each other,
so a lost replica's machine stays `unknown`. Nodes redial every 250 ms in the same way, since the kernel's own retry comes only after a second. Members do not, or they would worsen everybody's odds.

The advice to extend follows the middle authority's wait. The longest would let one liar call for an extension, and the shortest would let one hide the need.
