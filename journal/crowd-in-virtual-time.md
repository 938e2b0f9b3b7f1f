# A crowd in virtual time

## The problem

Version 0.3.0 collapsed under load in ways that no unit test showed, and a run at Kestrel's size costs about 100 core-hours. [The line](../docs/spec/casting.md) was therefore
written as classes with no clock, thread or socket. `quorate crowd` runs those very classes with millions of members. An evening of 2.2 million takes about two minutes.

## What is real, and what is a model

The member (`client.member`) and the sealer's gate, rounds, detector and relay (`authority.line`) are the product's. The rest is a model, in steps of 1 ms:

| part | model |
|---|---|
| CPU | A table of costs. A server's threads share its cores equally. Answers and beats queue on the same loops as handshakes |
| Connections | [The transport's rules](../docs/spec/transport.md#handshakes), with 16,000 sockets for four cores. A connection that the kernel drops is free, and is tried again after 1, 2 and 4 s |
| The board | One queue: 30,000 a second, and 50 ms or a little more. Its replicas never lie, and their faults touch only members who come to them directly |
| A cold server | Starts at 15% of its speed, and has it all after 30 s. That is a guess |
| Members | They read for 12 to 37 s, of which the last 5 are review. In a burst they press Cast at once, and a fifth reload every 20 s |

The table divides up a profile of 0.3.0's servers, which spent 3.3 to 4.7 ms on a ballot, and [the cost of a handshake](handshakes-and-sockets.md). It sums to 3.2 ms with full batches. *Capacity* is the cores divided
by that, so no run can hold it: a steady run reaches about 90%. The simulator has no collector's pauses, packet loss, repeated votes or limit on a ticket's uses. A peer's new connection is free, though it
really shares the kernel's queue with strangers. So its counts and comparisons are worth more than its milliseconds.

Figures below are from seven one-core servers (`--small`), seed 1, each with the rules of its moment. [Performance](../docs/performance.md) has the current ones.

## What it found

| fault | measured | now |
|---|---|---|
| Posts that the board never answers, such as an inactive spare's, held the gate's slots | With 5% of them, casting stopped for good | A post stops counting once one 2 s younger is answered. A shut gate lets one member in every 2 s, or no younger post would come |
| Shedding filled the loops, so no line formed and the small share never applied | No receipt for 50 s at 10 times capacity | The kernel sheds. See below |
| An authority that answered with empty notes passed every trial | p99 12.6 s, and 6.3 ms a ballot | An empty note fails a trial: 0.13 s |
| A liar's note counted as a witness though it was left out itself. She then had too few, fetched the mask, and left | p99 8.8 s, after three gave one bad mask in ten | Such notes do not count: 0.13 s |
| A sealer held her post with a long quote | 30 s | A post's quote never delays her probe: 2.3 s |
| Each bad seal cost her a gap of her budget | p99 750 ms | A sealer's first proven lie is free: 280 ms |
| A line that had stalled for a moment sent its back away for 37 to 50 s | Seen in an outage of 15 s | She stays away about as long as it has stalled |
| A server at a third of its peers' speed fell behind their frames | 0.30 standby slots a ballot at twice capacity | A round lets in 12 members and not 24, with the same shares for frames: none |
| Servers that stalled for a second in a backlog were called silent | 0.34 to 0.75 standby slots a ballot | A sealer with a line waits 2.5 s and not 0.6: 0 to 0.11 while arrivals last |
| Members whose own devices ran 400 ms late doubted good sealers | 2.3 handshakes and 1.0 post to a replica for each ballot | Her patience grows with her wait: 1.6 and 0.3 |

The slow server surprised us. A share four times the opens should have kept up with peers three times as fast. But every server pays the same for masks, so what is left for its own line differs
by five times. Letting nobody in while four authorities' frames were behind only halved the slots. Doing so for one authority cured it, but lets a liar shut the gate.

The limit for silence first grew with the line's own wait. That left 0.14 to 0.28 slots a ballot once the kernel shed, because lines are then short. A plain switch does better and is simpler.

## Who sheds

Receipts as a share of capacity, during a burst:

| rule | 3 times | 10 times | 60 times |
|---|---|---|---|
| Accept all, and close the excess; a quarter of the CPU for handshakes | 33% | 0 | |
| The same with a half | 33% | | |
| Leave the excess to the kernel while there is a line; a quarter | 75% | 75% | 0 for 45 s |
| Always leave it to the kernel; a quarter | 75% | 75% | |
| **Always; a sixth** | 81% | 81% | 82% |

She cannot tell a crowded server from a dead one, so she makes six or seven connections in her first half minute. At 0.1 ms each, closing them takes over half of the CPU at three times capacity. No share of handshakes can mend that.
We twice guessed that pacing was needed only with a line. It is needed always, since a large enough storm keeps a line from forming. An eighth gave more again, but the line ran dry, so almost nobody held a ticket.

The price is order. Those who are dropped have no ticket, so a burst is served by lottery. A backlog from an outage is served in order, since the idle servers greet everybody.

## The design's open choices

| choice | one way | the other | chosen |
|---|---|---|---|
| Open at review, or on arrival | Three authorities paused: p99 134 ms from 5 s on. 1.03 opens a ballot in the evening | 751 ms, and 1.15 opens. In a burst with reading, the p99 is 86 s against 98 | At review |
| Trial orders, or none | Empty notes: p99 134 ms. Bad masks: 1.21 opens a ballot | 20 s, and 1.47 opens. Trials cost 1% more masks on one core each, and less on more | Trials. But a liar then stays on standby for a minute after it stops |
| Gather work ahead of Cast for 40 ms, or not | 1.7 frames and 3.94 ms a ballot | 5.2 frames and 4.33 ms, at the same p99 | Gather |

| first probe of a moving line | 30 s | **10 s** | 3 s |
|---|---|---|---|
| Three sealers hold opens for 35 s with long quotes: p99 | 85 s | 25 s | 17 s |
| Three authorities at a tenth of their speed: p99 | 1.8 s | 1.8 s | 0.4 s |
| An honest line, at 1.2 times capacity for a minute: p99 | 29 s | 30 s | 58 s |
| There, connections for each member | 2.4 | 2.6 | 4.5 |

Early probes take the handshakes that newcomers need for their tickets. At 30 s, three liars that never stopped held a member for 208 s.

## What is still missed

- **A sealer that holds her open or her post with beats** keeps her for 2 to 10 s at first. [Her budget](her-budget.md) says why, and what became of slow sealers.
- **A server that stops for a second** while its peers have no line is silent by any test, and its slots go on standby.
- **The tail of a burst.** Her gaps double, so the last members sleep while servers are idle.
- **A deadline in a backlog.** Every member's gap ends with the grace period, so all wake at once, and the handshakes of those with no ticket crowd out the rest.

## Planted bugs

`PlantedLoopsTest` plants each loop of 0.3.0 in the simulator's own parts, and sees it break a bound that the product keeps. Frames that share loops with strangers do harm only when a server also accepts every connection, as 0.3.0 did.
