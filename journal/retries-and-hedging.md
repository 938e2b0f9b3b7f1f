# The client's retries and hedges

> **Replaced in 0.4.0** by [the line](../docs/spec/casting.md). A member no longer races or retries her requests. She waits at one server, tries a second only when
> she doubts the first, and takes each new connection from one budget. The classes that this entry names are gone. Its account of the collapse still holds.

A voter must get past any t - 1 faulty authorities and f faulty replicas within about 3 s, and never
give up. The same code must not multiply the load when nothing is faulty and everything is slow. From
one voter's side the two look alike. The waits are in `Timing.java`.

Unless said otherwise, figures are single drills on a 32-core machine that other work had heavily
oversubscribed. They show behaviour, not capacity.

## One voter

The rows for authorities are those of 0.2.0. [Racing attempts](relay.md#attempts-race) and
[reports of silence](silent-authorities.md) have replaced them.

| step | rule | why |
|---|---|---|
| Open | After 300 ms of silence, open at another sealer too. At most t in flight. | With 3 of 7 stalling, 2.9% of voters draw all three first, so three waits are inside the p99. One of any t is honest. |
| Masks | Once n - t + 1 have come, wait 400 ms or 4 times as long as those took. | A time-out relative to the others puts nobody on standby when all are slow. |
| Commit, respond | Wait 700 ms plus 8 times what the masks took, then change sealer. Like the wait for masks, it stops at 8 s or twice what the masks took, whichever is longer. | A session lives at one sealer, so these cannot be hedged. |
| Busy sealer | Pause up to 30, 120, 480 ... 6,000 ms. Hints count from the t-th refusal, up to 2 s. | The first t - 1 may be lying, or just restarted. |
| Post | After a refusal or one of the first f failures, ask the next replica at once. After 800 ms of silence, ask it too. At most f + 1 in flight. | Every copy is verified by every replica, so a hedge must outlast a change of leader. |
| Outage | Pause up to 2 s. After 12 s, up to a quarter of the time waited, and at most 10 s. | Receipts flow soon after a short outage, and a long one's backlog stays quiet. |

Each voter is blocking code on a virtual thread, so these rules read top to bottom. In a profile of the
load generator, those threads and their scheduler had about 8% of the samples, and curve work 76%.

## What a client's voters share

They share no opinion of any authority. A common list of dead ones would shorten the wait during
faults, but would put a slot on standby on another's word, and members at home have no such list.

They do share four measures of load. None holds back a lone voter, and the browser has none. So a drill's
voters are gentler on an overloaded cluster than as many separate browsers, and get round a silent
replica sooner. Their wait still counts from the scheduled arrival.

| class | what it does |
|---|---|
| `SessionWindow` | Limits a booth's voters between open and masks, narrowing while masks take over 400 ms. |
| `MedianTime` | Delays hedges to 4 times the running median, when that is longer. |
| `RetryBudget` | A retry, a hedged post or a new round costs a token. A success earns 3, and 20 a second are free. |
| `ReplicaLoad` | Sends a first post elsewhere when the preferred replica owes 1.5 times as many replies. At 9,000 a second, the busiest booth's replica had 35% of the ballots, and receipts 2 to 3 times slower. |

## The collapse

The first version shared nothing, asked all seven sealers in turn, and dropped their late replies when
a round ended. It passed every test against faulty nodes. Then a fault drill at 1,500 a second left
30,000 voters without a receipt, after 1,334,374 opens for 124,471 ballots.

Waits were bimodal, and a profile showed one event loop busy and seven idle. Each booth's connections
live on one loop. Once its queue was longer than a voter's patience, every reply was for someone who
had left and sent seven more opens. The queue never drained, even after arrivals stopped.

| version | opens | ballots | failed rounds | p99 |
|---|---|---|---|---|
| First (a like workload, with no fault) | 393,994 | 53,094 | 36,010 | 36 s |
| At most t opens, late replies used, `MedianTime`, and a gate through the event loop (9622b2f) | 138,460 | 45,898 | 10,536 | 50 s |
| `SessionWindow` in place of the gate (8ca036e) | 49,358 | 46,064 | 0 | 20 s |

The last two rows are one workload: 1,500 a second with a replica paused for 6 s, on a machine too
starved to serve that rate. The gate was a wrong guess. It bounded the loop's task queue, but a request
also waits in sockets and in the server, and only a measure from end to end sees all of those. A fixed
window was not tried: three stalling authorities need a wide one, and a starved machine a narrow one.

## The backlog as load

After a power loss on all machines at 400 a second, 15,000 waiting voters sent 1,073,265 requests to
replicas that were still starting, and kept them swamped for 20 to 40 s. A 2 s cap on pauses is too
short for a large backlog. `RetryBudget` counts tokens rather than requests in flight, because an
in-flight limit that suits a 60 ms receipt starves a 400 ms one.

With it, a drill at 600 a second with two 10 s outages sent 81,241 board requests for 40,023 ballots.
After three of seven replicas and four authorities were killed and restarted, the first receipt came in
2.6 s and the backlog of 6,060 drained in 7.7 s, start-up included.

## One batch, or one for each step

All steps of all voters share one batching queue, with 1 ms between batches. The guess was that a queue
for each step, with 3 ms between batches (4f9397a), would fill the vector lanes better and save CPU.
Three runs each at 3,000 a second, on an otherwise idle 32-core machine which that rate saturated:

| | voters' CPU per ballot | median wait |
|---|---|---|
| One queue (008d3a6) | 3.2 to 3.6 ms | 0.8 to 1.9 s |
| A queue for each step | 3.4 to 3.5 ms | 3.4 to 4.7 s |

One run each at 1,500 a second, below saturation, gave 2.7 against 2.6 ms and 74 against 77 ms. One
queue stays. The dearest step, the commit, already has about 90 terms for a single voter.
