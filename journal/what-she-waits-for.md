# What she waits for when sites fail

## The problem

With CPU to spare, one site cut off gave a p99 of 650 to 720 ms in the first 5 s, and three gave 900 to 1,485. The targets are 500 and 1,000. Near capacity the p99 was several seconds, and members' own tries seemed to feed it.

Simulated figures are the p99 of the worst 5 s in ms, from `quorate crowd SCENARIO --small`, with seed 1 unless they say otherwise. Round trips are 60 ms.

## The floor

For one review's length after a failure, members press Cast with a ballot from a dead sealer. These waits are in series:

| who | her waits | in all | share of that 5 s: one site | three |
|---|---|---|---|---|
| Her sealer is well | the post, 310 | 310 | | |
| It is dead | the missed beat, 110; connecting, 120; the post | 540 | 14% | 29% |
| Her next carrier is dead too | and a reserve's greeting with its slack, 110 | 650 | | 14% |
| It dies after its beat | the beat, 60; `PROOF_DUE`, 450; connecting, 120; the receipt from the log, 120, or a new post | 750 to 940 | 0.7% | 2% |

So the target for one site cannot be met while she learns of the failure at Cast: a seventh of the members start at 540. A sealer's replica is at its own site, so its death adds no row.
The board's own pause at a failure adds to every row, and so does a queue for handshakes.

A beat each second of her review would tell most members sooner. By arithmetic, those who cast in the first 1.5 s would still be 4% of the window with one site down and 13% with three, so they would still set the p99.
Their handshakes would come together, and every healthy review would cost ten more packets. It was not built.

## Pressing Cast in a line

The line puts reviewers 4 s behind those who wait, but a server never learnt that a reviewer had pressed Cast. So any line set the p99 through the hasty. She now opens again on the same connection.

| seeds 1, 2 and 3 | before | after |
|---|---|---|
| `tight-one-paused` | 2,961, 3,459, 3,618 | 1,130, 1,134, 1,148 |
| `tight-three-paused` | 4,010, 4,351, 4,346 | 1,341, 1,368, 1,427 |

CPU for a ballot stayed within 0.01 ms. This has no figure of its own on real processes.

As first built, the new open gave a liar new time: `far-three-lie-holds-opens` rose from 1,189 to 1,475. She now renews only in a proven line, and keeps the time of her next probe.
That scenario then gave 1,095, and the two above 1,250 and 1,297, with the next section's change too.

## Which tries feed an overload

We suspected hedged posts. We logged the cause of each try while the rate rose past the capacity of five cores. In the first 5 s past it, 3,434 arrivals made **4,477 more tries because a hello was slow**, and about 1,100 for an unproven open.
Hedged posts were not among the six commonest causes. A member who has just arrived needs no sealer yet, so a reader now waits 2 s for her greeting.

These drills had four replicas, servers on five cores, and up to 660 arrivals a second for 35 s. That was twice this machine's capacity, where we had meant to be at its edge.
The builds took turns, with two drills side by side in each turn. The host took cores in the first turn of each. All kept every promise, with 5,545 to 9,047 ballots.

| in three turns | connections a visit | receipts a second, best 20 s | p99, s |
|---|---|---|---|
| Before | 6.06, 5.68, 5.45 | 218, 293, 316 | 19.5, 17.4, 15.8 |
| Before, on the other cores | 6.31, 5.64, 5.48 | 207, 296, 333 | 20.5, 17.0, 15.8 |
| **A reader waits** | 4.46, 4.56, 4.25 | 315, 304, 335 | 16.3, 15.9, 14.0 |
| And a reviewer waits 600 ms more for a proof, on the other cores | 4.93, 4.71, 4.14 | 291, 290, 325 | 17.5, 16.0, 13.6 |

Connections fell by a fifth. The gain in receipts is within the noise. The last row gained nothing more: it is the commit "Give a reviewer's sealer longer to prove its line", and its revert.

The price is that a reader stays at a site that pauses for a second, so `far-three-flapping` rose from 946 to 1,055.

## Other faults

These are from before she renewed only in a proven line.

| fault | one site | three |
|---|---|---|
| Paused for 1, 2, 4 and 8 s | 640, 681, 733, 733 | 755, 770, 799, 806 |
| Slow by 40, 60, 190 and 260 ms | | 645, 627, 1,212, 1,581 |
| Slow by 350, 500, 950 and 2,000 ms | | 1,888, 836, 824, 811 |

The misses are the hasty, who pay the delay at each step. Those who review stay under 750. At 950 ms one member waited 5.6 s.
`far-rolling-restarts` gives 2,851. It restarts all seven authorities in 26 s, and we take the cause to be that all are then cold. Three sites at a tenth of their speed still give over 10 s.

## How long a post's first beat may take

On separate machines three sites gave a p99 of 1,586 ms for exactly one review's length, while the hasty waited 745. By our reading the missed beat cost far more than the table's 110 ms. She allowed twice her slowest step,
and a reviewer's commit takes 140 to 350 ms, since servers gather those on purpose. So she waited 220 ms at the median, and often her whole patience of 390.

A commit or a respond now counts only if even its beat was late. In return a post's beat always has 300 ms less two round trips: 180 ms at this distance, and 296 on a local link, where full one-core servers had been driven to three handshakes a ballot.
**Neither gain has been measured by itself.** Our one pair of drills was starved before any fault.

A search that finds a holder now replaces her next paced try. In `OrElseTest`'s ten minutes with no quorum and 150 sockets, the most connections passed 73 in 6 of 16 seeds before, and in one after, with 76. Her search is outside her pace, so 73 is no bound by construction.
