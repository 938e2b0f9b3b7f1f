# Silent authorities, without a time-out for each voter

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
