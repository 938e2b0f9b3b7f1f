# A collector that hardly pauses

At 9,000 a second on 128 cores, servers paused for up to 80 ms, and for 2 to 5% of the time. With three sites down, any replica's pause stops every receipt.
**A node that is told that it has its machine now gets ZGC,** on [a heap that it has touched](#touching-the-heap). Its longest pause was 8 ms. On separate machines it costs a server 11% more CPU, and a replica 7%.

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
| With `QUORATE_NODES=1`, three cores or more and a heap of 2 GiB | ZGC | Above. A counter on its own machine gets it too, though its pauses harm nobody |
| One or two cores | Serial | A prototype on two cores had pauses of 5 ms in place of 58, for 6 to 7% more CPU. Servers' CPU is the bound |
| Sharing a machine, or not told | As before | ZGC needs gigabytes from the start. The smaller young generation promotes more, and no run was long enough to see a full collection |

The drills above began with half of the heap. ZGC's objects have another layout, so a drill's nodes then get a class archive of their own.

## On separate machines

In [run E](earlier-runs-at-the-peak.md), one of each authority's three servers had ZGC, and the others the parallel collector. Their machines were equally busy: 76% against 77% when calm, and 95% against 94% with three sites down.

Load generators had got ZGC too, by accident. In runs C and D many of them fell behind for good before any fault, on machines whose hosts took 30 to 40%.
Run E gave them the parallel collector and more ports, and two of 40 fell behind. We did not try the two changes apart. A generator now never gets ZGC.

## Touching the heap

The launcher first started ZGC with 128 MiB, so that a restart need not clear gigabytes. **That was a mistake,** and set the worst 5 s of [the peak's ramp](earlier-runs-at-the-peak.md#the-ramp).
The parallel collector goes round 768 MiB of huge pages. ZGC goes round its whole heap, in pages of 4 KiB unless the system gives shared memory huge ones. The drills above missed it, since they began with a large heap, and we looked only at their second halves.

Runs K compared the two cures, in this order, on the same machines of EPYC family 26. They had 5,000 ballots a second, 60 ms apart, on 14 servers of six cores and ten replicas of five.
Each column is one run, of about 401,850 ballots, and every promise held. Hosts took up to 62% of a machine's cores in both. Waits are p50 / p99 in ms.

| | parallel, as in 0.6.0 | **ZGC, kept to 4 GiB that it has touched** |
|---|---|---|
| Healthy, with the ramp | 343 / 568 | 346 / 528 |
| The worst 5 s, in which three sites are cut off | 479 / 1,588 | 410 / 1,297 |
| The next 7 s | 418 / 617 | 375 / 594 |
| The first 5 s after a site is killed, twice | 390 / 1,131; 360 / 850 | 378 / 959; 380 / 869 |
| Longest wait | 3,121 | 2,505 |
| Longest pause when calm: a server, a replica | 96, 36 | 1, 1 |
| Warmed CPU a ballot in ms: servers, replicas | 4.36, 2.56 | 4.83, 2.72 |
| From a replica's restart until it listens, s | 1.9, and 4.0 on a starved machine | 4.5 |

We kept ZGC, since the worst 5 s are the main job's number. One pair of runs is thin evidence for that. Its heap did not grow in the faults on any machine whose counters we kept.
The parallel collector also promoted about 10 MB at each collection of a server, so an evening would meet full collections, which no run has timed. **Where servers' CPU is the bound, the parallel collector may do better.** `JAVA_OPTS=-XX:+UseParallelGC` chooses it.

| other option | why not |
|---|---|
| Touch 2 GiB | An empty JVM starts in 1.4 s and not 3.2, on five cores of a Xeon. But a busy server's collection took up to 2 s, in which it makes about 1 GiB of garbage. Not run under load |
| Touch all 8 GiB | It doubles the start's cost |
| Huge pages for shared memory | It is a setting of the whole system, and off by default. Not measured |
| Keep ZGC with a small first heap where `QUORATE_NODES` is not set | That is the fault. Such a node gets the parallel collector, as in 0.6.0 |

## A full collection for compiled code

In each of runs K, 17 of 18 generators paused once for about 170 to 650 ms, beside their usual 20 to 90. Most did so in the seconds after a site was killed, and in run L near the close. Such a pause counts as members' wait.
One machine showed the cause, with `drill load` at up to 300 a second: `Pause Full (CodeCache GC Threshold)`, of 272 ms. The JVM collects to free compiled code once that has grown by 15% of its cache, or 36 MB.
New code is compiled when something new happens, so the pause comes at the worst time. The fleet's generators kept no such log, so there the cause is inferred.

The parallel and serial collectors now get `-XX:SweeperThreshold=100`, which leaves only the collection for a cache that is nine tenths full. The same drill then had 39 MB of code and no full collection, in one run. No fleet has run this. No node of K had yet reached the threshold, but one that runs for days would.
