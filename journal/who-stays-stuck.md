# Who stays stuck after a fault

## The problem

0.5.0 ran at 9,000 ballots a second on 82 machines, with its busiest servers at 88%. One authority paused for 25 s. From 5 s after that ended, the median wait was 0.6 s and the p99 24 s.
`quorate crowd` had predicted 2.9 s. Its faults came at a third of capacity, where a line drains at once, and its overloads had members who do not read.

The p99 was the clue: members there read for 12.5 to 37.5 s, a spread of 25 s. The line let the oldest ticket in first, and a ticket is dated before she reads.
So while any line lasted, however short, a quick reader was passed by every slower one ([B591](bugs/B591.md)).

## Making the simulator show it

The `tight-` scenarios have that reading, round trips of 60 ms, and servers that are about 85% busy. A commit with escrow now costs 400 µs more, and 110 for each slot.
That gives the ratios of `quorate bench`, where a seal took 1.6 times as long with one authority absent and 1.9 with three.

Figures are in ms, from `quorate crowd SCENARIO --small`, seed 1, one run each, before members hedged. Each row adds to the one above.

| | `tight-one-paused --with VERSION_2`: p50 / p99 from 5 s after | `tight-three-paused`: p99 of the worst 5 s | there, the longest wait |
|---|---|---|---|
| The oldest ticket first (`--with ORDERS_BY_TICKET`) | 4,908 / **21,340** | 7,611 | 16,490 |
| A ticket counts no further back than the line's own wait | 321 / 4,391 | 3,712 | 4,970 |
| Reviewers count as 4 s later | not run | 3,535 | 4,068 |
| Handshakes yield only to a line of 3 s | 316 / 4,167 | 3,129 | 3,815 |

The last change applies only to version 3. In version 2 the extra handshakes pushed authorities that answered just in time past their 7 s, and a storm then had 9,359 standby slots where it had none.

With version 3 and all three changes, the first column is 308 / 685. The second scenario loads the four survivors just past their capacity, so a line is due.
The load matters greatly: at 70% of the table's capacity in place of 77%, the old order's first column was 308 / 594.

The order also wasted CPU. Those whom it held for 10 s probed other sealers: 1.40 handshakes a ballot against 1.11, and 3.99 ms against 3.57. That kept the line alive.

| other options | why not |
|---|---|
| Her open says how long she has waited, up to her ticket's age | Exact, and no easier to abuse than a ticket. It changes the request in both clients, to gain at most one length of the line. Not built |
| Reviewers only when nobody else waits | Her server does not learn that she has pressed Cast, so she could wait for ever. Not built |

## What the simulator still does not show

On separate machines at 3,000 a second with three sites cut off, the survivors were 95% busy and finished about 2,550 a second. With these changes the worst p99 there was still 44 s.
Those members waited outside, for a handshake, where there is no order. Each server had reached its limit of sockets, so a ballot took two handshakes.
A handshake there costs far more than the table's 350 µs. No order cures a lack of CPU: at 1,800 a second the longest wait in the first 5 s was 2.3 s, among the voters of the seven generators in eight that kept up.

## Past capacity

The aim is that receipts stay above 90% of the best rate in every 5 s. **It is missed.** `workloads/rig-10x.json` ran twice, with the close at 80 s, on three cores of a busy machine, and generators that were at times short of memory.
Both runs kept every promise and lost nobody, with 11,064 ballots in the first.

| run | best 20 s | worst 5 s | receipts a second in each 5 s from the burst's start |
|---|---|---|---|
| 1 | 230 | 95 | 77, 147, 236, 252, 234, 187, 168, 115, 129, 115, 168 |
| 2 | 255 | 107 | 64, 245, 218, 220, 328, 180, 158, 128, 135, 140, 174 |

Inside the line little is wasted: a ballot took 1.75 answered hellos. The fall comes about 25 s into the burst. This is the CPU of run 2, by thread, in percent of one core:

| | 10 s into the burst | 45 s into it |
|---|---|---|
| Authorities: arithmetic and the stock of sessions | 67 | 45 |
| Authorities: members' event loops | 44 | 33 |
| Counters | 5 | 18 |
| Replicas | 89 | 113 |
| Compilers, of all 14 processes | 56 | 54 |

Counters begin to catch up. Replicas take more while they give fewer receipts. The likely cause is that a member whom seven sealers have not greeted asks a replica whether voting has closed: there were 78,000 such look-ups, each on a new connection.
On this rig that CPU is taken from the sealers, and on separate machines it would not be. A run without those look-ups was spoiled by other work on the machine, so the cause is not proven.
