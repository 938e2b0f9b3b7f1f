# Silent authorities, without a time-out for each voter

> **Replaced in 0.4.0** by [the line](../docs/spec/casting.md). She still needs the word of `t` authorities to go without a mask. But an authority is now silent when it is
> [behind the others](../docs/spec/authority-api.md#silent-authorities), and not when it is slower than its own best. `/ready`, direct masks, hedges and a booth's memory are gone.
> So is the allowance for a link, which was cut to 100 masks and then put back to 256. Each authority now has a fixed share of every round.

## The problem

With one authority paused, every voter waited 400 ms for its mask: a median of 460 ms against 57, for as
long as the pause lasted. She may not take her sealer's word that an authority is silent, since a standby
slot weakens her ballot. So each authority watches the others and names the silent ones in every note, and
`t` such notes include an honest one.

## What counts as silent

| option | verdict |
|---|---|
| A fixed time-out | Short enough to help, it would put an authority on another continent on standby for the whole election |
| Several times the others' latency | The same, where six are in one city |
| **Slower than its own best, by 75 ms and by four times what a ballot's worth of the others are** | Chosen. Distance is in the best, and load on everyone is in the others |

It must stay late for 400 ms, so that a garbage collection costs no secrecy. A refused connection counts at
once, since trying it again costs a voter nothing. Probes wait in the same queue as masks: answered on the
event loop, they would call a drowning server well.

A restarted server answers an idle probe quickly, and is then handed the whole peak with cold code. So under
load it stays reported until it has been on time for 5 s, while it gets ever more frames at a time. Booths send it
their masks meanwhile without waiting for them, and a note that comes in time still makes a fresh slot.

The trial was 1 s at first. At 9,000 a second from home, a restart then gave a p99 of 600 to 900 ms for 10 s, and
three authorities and three replicas resuming from a pause gave 7.9 s. Our reading, which no profile confirms, is that they
were trusted too soon, fell behind again, and made every voter who retried them at Cast wait.

In the same run three authorities that were slow by 300 ms gave a p99 of 1.6 s, as members kept them as sealers. A slow
server cannot tell that it is slow, so its peers now tell it. While `t` do, it sends nine voters in ten elsewhere. It sent all at first,
until a model review showed that three liars and a few one-way links could then shut every honest server.

## The survivors were punished

Those changes were not measured, and the next run was far worse. All runs: 9,000 a second from home, 21 four-core authority
servers and 10 replicas, 3 of each failing. Figures are p50/p99 in ms from Cast, of one run each.

| | 501cfbf | e1e37cb | fix 1, shorter workload | fixes 1 to 3 |
|---|---|---|---|---|
| before any fault, p99 of most seconds | about 115 | about 110 | about 160 | about 140 |
| first 10 s of the pause | 154/1,180 | 477/5,596 | 263/2,663 | 300/1,567 |
| paused, settled | 144/687 | 696/17,867 | 238/2,706 | 241/1,017 |
| 10 s after they resume | 324/6,416 | 2,952/27,121 | 215/2,907 | 108/818 |
| slow by 300 ms | 156/1,493 | 376/13,134 | 226/1,125 | 238/1,329 |
| 10 s after that | 63/842 | 119/11,703 | 164/789 | 139/592 |
| one of each killed, while down | 64/177 | 70/8,719 | | 88/415 |
| after their restart | 88/685 | 72/4,065 | 94/532 | 87/426 |
| direct masks | 178k | 734k | 57k | 18k |
| busy sealers | 2k | 140k | 161k | 142k |
| sealer hedges | 147k | 570k | 123k | 123k |
| ballots | 1,167k | 1,167k | 747k | 1,167k |

The third column paused colder servers, 40 s in and not 70, and read for 4 s and not 5. A run of fixes 1 and 2 was stopped by mistake during
its audit, so it left no waits, only a log of one server's judgements.

1. **Honest sealers were taken for flooders.** A link's share was 100 masks plus twice the fourth longest queue. With three authorities
   paused that queue is empty, so the survivors' frames could fall into the slow lane, which has a quarter of a core. Silent authorities now count among
   the faulty, and the allowance is 256 again. We found this by reading, and the collapse ended with it.
2. **Disputed silence sent voters direct.** With four notes, one server that ends its trial early leaves her short of `t` reports, while
   her sealer still leaves the mask out. A sealer now learns who else reports an authority, and relays in full until `t` do. This was not measured alone.
3. **On resuming, the roles flipped.** The log showed it: within 3 s the idle three, answering in 10 ms, had the loaded four reported, and
   those sent nine voters in ten away for 5 s. An authority that was silent in the last 5 s is now no measure for the others.
   The price is that a further failure in that time is found after 900 ms, not 475.

We first guessed that the survivors reported each other during the pause. They cannot: that takes four others, and three are
left. It happened only on resuming. We also suspected readers who ask again for their masks all at once, but they ask only at review and at Cast.

Twice the healthy p99 is still missed by far, and the pause is worse than at 501cfbf, as is the median while three are slow. The survivors' machines were 81 to 90% busy in the pause,
with up to 9% stolen by the host, and this run was slower before any fault too. We have not separated that from the reader's earlier hedge, or from the handshake that each refused `/ready` costs.

## In a booth

Reports do not help against a server that answers its peers and not voters, nor with the choice of a sealer.
A booth remembers the servers that kept its voters waiting, picks other sealers, and asks for such an
authority's masks through the relay. It probes them with `/ready`: letting one voter a second try would put
the probe in the p99 of any booth with under 100 voters a second. That memory only picks routes.

## Two mistakes

**The sealer gave up on any peer after 500 ms.** When all were slow, each voter then made six handshakes with
the servers that were overloaded. It now gives up only on a peer that is later than the rest.

**Quick hedges at home.** A second attempt started after 80 to 250 ms, a round's failure was followed by a look-up
at the replicas, and pauses stopped growing at 2 s. That passed every test with faulty nodes, as it had in
[the first collapse](retries-and-hedging.md#the-collapse), whose fixes were all shared by a booth. At 9,000 a second
from home, pausing three authorities took the other servers from 52% to 99% busy, and the collapse outlasted the
fault by 130 s. For 1.17M ballots there were 20M hedges, 10.6M connections and 29M requests to the board.

A lone client cannot tell dead from slow, so her tries must thin out by themselves. A member who is waiting gets
`t - 1` quick hedges, and loses even those once a late reply has shown her that servers are slow. After that, and
for a member who is still reading, the gap between tries doubles from 0.5 s to 32 s. Refusals that come at once are
not paced, so recovery from an outage is as quick as before. The price falls on a member whose sealer is paused
between her review and Cast. She now waits 300 ms before she starts again, where she waited 100.

A request each second during the review would find a dead sealer before Cast. We did not build it: it would
nearly double the requests of every member, to help those of a few seconds around a fault.
