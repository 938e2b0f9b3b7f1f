# A collector that hardly pauses

At 9,000 a second on 128 cores, servers paused for up to 80 ms, and for 2 to 5% of the time. With three sites down, any replica's pause stops every receipt.
**A node that has its machine and three cores now gets ZGC.** Its longest pause was 8 ms, for no more CPU on a server and 5 to 8% more on a replica.

## Method

One machine of 32 EPYC cores ran 7 authorities and 10 replicas, each sized for three cores, with members at home at 1,300 a second for 48 s. Each node had one of five collectors, changed round between drills.
A pause is a whole safepoint, in the last 50 s. CPU is of the second half of the load. Of four drills, one did not end within its limit, and the host starved another. The table has the other two. Every promise held in the three that ended.

| | authority: CPU, s | longest pause, ms | authority's own replica: CPU, s | any replica's longest pause | an authority's memory, GB |
|---|---|---|---|---|---|
| Parallel, as before | 77, 75, 74 | 16, 34, 39 | 36, 37, 37 | 8 to 21 | 1.0 |
| Parallel, with 96 MiB of young objects | 70, 73, 72, 79 | 13, 13, 14, 13 | 37, 37, 38, 37 | 7 to 16 | 1.1 |
| **ZGC** | 74, 76 | under 1 | 38, 40 | under 1 to 8 | 3.7 |
| Generational Shenandoah | 82, 80 | 47, 1 | 43, 44 | under 1 to 20 | 4.2 |
| G1, asked for 8 ms | 74, 79, 76 | 177, 15, 37 | 36, 37, 39 | 6 to 71 | 1.4 to 2.0 |

On the starved host even ZGC's safepoints reached 52 ms. No collector stalled an allocation.

## The rule

| node | collector | why |
|---|---|---|
| Alone on three cores or more, with a heap of 2 GiB | ZGC | Above. A counter on its own machine gets it too, though its pauses harm nobody |
| One or two cores | Serial | A prototype on two cores had pauses of 5 ms in place of 58, for 6 to 7% more CPU. Servers' CPU is the bound |
| Sharing a machine | As before | ZGC fills its whole heap. The smaller young generation promotes more, and no run was long enough to see a full collection |

The launcher starts ZGC with a heap of 128 MiB, so that a restart need not clear gigabytes. The drills above began with half of the heap. ZGC's objects have another layout, so a drill's nodes then get a class archive of their own.

## On separate machines

In [run E](where-the-time-goes.md), one of each authority's three servers had ZGC, and the others the parallel collector. Their machines were equally busy: 76% against 77% when calm, and 95% against 94% with three sites down.

Load generators had got ZGC too, by accident. In runs C and D many of them fell behind for good before any fault, on machines whose hosts took 30 to 40%.
Run E gave them the parallel collector and more ports, and two of 40 fell behind. We did not try the two changes apart. A generator now never gets ZGC.
