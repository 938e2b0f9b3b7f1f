# Where the time goes at the peak

**On 221 older cores the servers keep up, and what misses the target is the tail.** As three sites fail, the p99 of the worst 5 s is 1.3 s against a target of 1 s. A rough evening gives 3.3 s.
The median server has CPU to spare even then. The slowest members wait for the board, or for a sealer, while sites leave and return.

On 128 older cores the machines are busy, and fall behind with three sites down. [Earlier runs](earlier-runs-at-the-peak.md) show that, and what was mended since.
**30,000 a second on 1,000 machines has not run.** [Half of it](thousand-machines-again.md) has, with a table of its own.

## The questions

One machine of 32 cores is full at about 1,200 members a second, so it cannot show this load. Each question was written before its run. Each ran once, with `--warm-up`, on whatever processors the pool gave.

| run | question | workload | commit | answer |
|---|---|---|---|---|
| M | With the heap's growth, the hellos, the sealer's wait and the generators mended, is the p99 under 1 s in every 5 s on 221 cores, and no wait over 5 s? | `kestrel-sites-fail` | b3b0cf9a | The p99 is not: 1.3 s. The longest wait was 2.5 s |
| N | On the same servers, does the rough evening finish with a verdict, and does it meet the same targets? | `kestrel-rough-evening` | 64ef1a91 | It finishes, and misses both: 3.3 s and 7.4 s |
| O | Does a crowd of three times the peak drain in order and at the full rate, when delay, loss and the cut of three sites are the network's own? | `kestrel-triple-crowd`, at two thirds | a9a0bc05 | It drains, at an uneven rate. [It has no verdict](#a-crowd-on-a-real-network), and its order is not known |

| | M | N | O |
|---|---|---|---|
| AMD EPYC | Family 25, **AVX2 only** | Family 25, AVX-512 | AVX-512 |
| Server cores | 221, of `kestrel-sites-fail.hosts` | The same | 89 |
| Generators' machines, of four cores | 40, with lean voters | 64, with real voters | 40, with lean voters |
| CPU that hosts took from the median machine, and the most: servers; replicas; generators | 3 and 23%; 8 and 31%; 4 and 32% | 15 and 53%; 9 and 34%; 11 and 55% | [Below](#a-crowd-on-a-real-network) |
| Generators over 200 ms behind; the most | 7; 0.6 s | 12; 1.3 s | Not known |
| Ballots | 1,724,243 | 2,065,360 | Over 900,000 |
| Promises, with a full audit | All held | All held | **Not checked** |

Stolen CPU is that of the first 250 s. Every generator is in every figure, and its lateness counts as wait.

## The table

`scripts/show-time` prints these figures. Machines are ranked by how little they were idle. Replicas 8 to 10 have no authority and send little, and one of them is the median with three sites down.

| run M | the limit | calm | one site down | three sites down | they return |
|---|---|---|---|---|---|
| Seconds of the run | | 60 to 150 | 150 to 175 | 200 to 225 | 225 to 250 |
| Casts; receipts a second | 9,000 come | 8,133; 8,101 | 8,943; 8,939 | 8,938; 8,856 | 8,920; 8,972 |
| The typical wait, ms | 240 | 431 | 462 | 557 | 407 |
| The slowest 1% | | 818 | 799 | 1,013 | 1,035 |
| CPU a receipt, ms: servers, replicas, counters | 1.6 in all | 5.8, 2.6, 0.6 | 5.8, 2.8, 1.0 | 6.1, 2.7, 0.7 | 5.1, 2.9, 1.3 |
| The median server's machine: computing, kernel and network, disk, stolen, idle | | 26, 18, 0, 8, 49% | 36, 20, 0, 2, 42% | 49, 22, 0, 2, 28% | 30, 18, 0, 0, 51% |
| The busiest server's | | 25, 14, 0, 38, 23% | 30, 16, 0, 35, 19% | 43, 20, 0, 19, 19% | 35, 17, 0, 17, 32% |
| The median replica's | | 38, 21, 2, 4, 36% | 46, 21, 1, 1, 31% | 46, 15, 2, 1, 35% | 40, 21, 2, 3, 35% |
| The busiest replica's | | 12, 15, 3, 58, 12% | 29, 21, 2, 27, 22% | 54, 21, 1, 1, 23% | 45, 24, 2, 6, 22% |
| Mbit/s that the median server sends; the median replica | | 132; 590 | 155; 668 | 184; 15 | 155; 687 |
| All members waited for, mean ms: home, a silent server, a line, the sealer, the board | | 8, 0, 0, 0, 447 | 8, 1, 6, 0, 467 | 9, 5, 20, 1, 548 | 8, 0, 0, 0, 471 |
| The slowest 1% did | | 30, 0, 0, 0, 917 | 32, 70, 151, 2, 656 | 45, 43, 147, 68, 899 | 23, 0, 0, 1, 1,160 |

| run N | the limit | calm | the third of four kills, beside a liar | three sites down | the drill's ending |
|---|---|---|---|---|---|
| Seconds of the run | | 40 to 70 | 176 to 178 | 215 to 221 | 250 to 267 |
| Casts; receipts a second | 9,000 come | 8,153; 8,116 | 8,936; 8,446 | 8,856; 7,948 | 7,136; 7,460 |
| The typical wait, ms | 240 | 364 | 566 | 721 | 557 |
| The slowest 1% | | 720 | 2,321 | 2,579 | 3,188 |
| CPU a receipt, ms: servers, replicas, counters | 1.6 in all | 4.5, 2.2, 0.4 | 6.9, 3.0, 0.9 | 6.3, 2.1, 0.8 | 4.7, 2.3, 0.8 |
| The median server's machine: computing, kernel and network, disk, stolen, idle | | 26, 17, 0, 9, 48% | 42, 21, 0, 3, 35% | 31, 21, 0, 9, 39% | 24, 13, 0, 5, 58% |
| The busiest server's | | 13, 11, 0, 62, 14% | 30, 16, 0, 48, 8% | 22, 11, 0, 63, 5% | 14, 10, 0, 54, 23% |
| The median replica's | | 28, 18, 2, 4, 48% | 44, 18, 1, 2, 34% | 27, 15, 2, 6, 52% | 25, 18, 1, 18, 38% |
| The busiest replica's | | 28, 20, 2, 19, 31% | 10, 14, 3, 59, 14% | 7, 13, 3, 63, 13% | 11, 14, 2, 58, 16% |
| Mbit/s that the median server sends; the median replica | | 140; 501 | 208; 914 | 198; 24 | 95; 580 |
| All members waited for, mean ms: home, a silent server, a line, the sealer, the board | | 4, 0, 0, 8, 372 | 7, 16, 59, 52, 542 | 7, 32, 68, 96, 637 | 9, 0, 1, 11, 1,033 |
| The slowest 1% did | | 27, 2, 6, 311, 504 | 40, 91, 958, 1,012, 794 | 25, 308, 325, 1,632, 871 | 12, 0, 3, 61, 3,208 |

**How the limits are counted.** The workload fixes a run's length, so the limits are those of a wait and of a ballot's CPU.
A sealed ballot needs four round trips of 60 ms: hers to the sealer, one for the acks, one and a half for consensus, and half of one for the head.
The 1.6 ms is an estimate: 0.9 for [the arithmetic's floors](arithmetic-near-its-floor.md), and we allow the rest for one handshake and her messages.
So the calm wait is 1.8 times its limit in M and 1.5 times in N. CPU is 5.7 and 4.5 times its limit.

| phase, in seconds from the start of the load | M: half of the machines | 90% | the last | N: half | 90% | the last |
|---|---|---|---|---|---|---|
| Processes started | -161.3 | -160.7 | -160.3 | -118.8 | -118.5 | -118.2 |
| Set-up of the warm-up | -116.8 | -116.0 | -81.7 | -85.3 | -84.5 | -83.9 |
| Set-up of 4.2 million members | -80.2 | -74.2 | -73.5 | -70.7 | -66.1 | -64.5 |
| Every voter answered | 272.4 | 274.6 | 276.2 | 264.0 | 264.5 | 266.2 |
| The tally, after the close at 250.4 and 267.6 | 261.6 | 264.0 | 264.0 | 269.5 | 272.5 | 272.5 |

## Why the last were last

In a sample of every 20th attempt, the p99 was over 1 s in 5 of M's 48 windows of 5 s, and in 22 of N's 53. One of M's five had no fault near it.

| when | p99 of 5 s | why |
|---|---|---|
| M, 200 to 207 s: three sites are cut off | 1,276 ms | A fault, and then more work. A member whose sealer held her post waits for its next ack and posts again, which takes 1.1 to 1.2 s. Others connect again, and then wait for a slower board: replicas 8 to 10 went from 0.7 cores to over 3 in 10 s, which we take to be verifying |
| M, 225 to 230 s: they return | 1,173 ms, and 1,831 in second 229 | Waiting for the board, while three replicas catch up. Each spent about 2.4 cores in the kernel, and its heap grew past what it had touched, by 29 to 60 MB a second |
| N, calm | 720 ms, over 30 s | More work. Hasty members are 6% of all and 68% of the slowest 1%, since they are sealed while they wait |
| N, 160 to 187 s: four sites are killed in turn, beside a liar | 1.2 to 2.0 s, in the sample | Faults. The slowest try about four times, and wait in a line, for the sealer and for the board in like parts |
| N, 215 to 221 s: three sites are cut off | 2,669 ms | A fault, and a slow machine. The slowest wait 1.6 s for the sealer. The busiest server's host took 63% of its cores |
| N, 244 to 258 s: no fault | 1.3 to 1.6 s, in the sample | Slow machines. At 246 s hosts took half or more of five replicas' cores, so every quorum needed two of them |
| N, 260 to 265 s: the drill's ending | 3,286 ms, the run's worst | More work. [Those who still read](../docs/drills.md) 10 s after the last arrival finish 20 times as fast, so **38,321 cast in second 260**. The board took that in about 3 s |

N's longest wait, of 7.4 s, began as the first of the four sites was killed.
Counter 7 was last in both runs. Its site had been cut off, so we take it that it had more to count. In M all counters were late, since their two cores were about full from 225 s on.
One server in M was 35 s late with the warm-up's set-up. It logged that its part of the roll was interrupted, and we did not find out why it then waited.

## A crowd on a real network

[A later run](a-full-crowd-and-eight-times.md#c-the-triple-crowd) had the full size and a verdict, with the distance played by the drill.

Run O had two thirds of the workload's rates and members, so 18,000 came a second at its top. It had 14 servers of four cores, and 11 machines of three for the replicas and counters. Each generator's machine ran three generators.
The drill played no distance. The network delayed every packet between machines by 30 ms, even within a site, and lost 0.1% of them. Packets were of up to 60,000 bytes, and kernels used BBR.
From 69 to 109 s it also dropped all packets between sites 1, 4 and 6 and the rest, beside the drill's own cut from 70 to 110 s.

```sh
jq 'del(.round_trip_ms) | .members = 2800000 | .phases[] |= (.from_per_s *= 2/3 | .to_per_s *= 2/3)' \
  workloads/kestrel-triple-crowd.json > crowd.json
```

**It has no verdict.** The drill closed after its last voter, at 222.7 s, and the tally was published 2 s later. Our time on the machines then ran out, before the check had the voters' histories or the record.
We had chosen the size with about 100 s to spare, and about 115 s passed between the machines' start and their processes'. So nothing was audited, and no waits or order are known.
The figures are from the logs of all 120 generators, and from the kernels' counters.

| 5 s from | 65 | 70 | 75 | 80 | 85 | 90 | 95 | 100 | 105 | 110 | 115 | 120 | 125 | 130 | 135 | 140 | 145 | 150 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Receipts a second | 4,193 | 4,335 | 4,593 | 4,906 | 5,320 | 5,372 | 5,218 | 5,247 | 5,501 | 6,214 | 7,301 | 8,646 | 9,073 | 8,631 | 9,957 | 9,465 | 9,971 | 6,186 |
| Thousands who read or wait, at its end | 174 | 244 | 311 | 366 | 354 | 340 | 327 | 314 | 299 | 281 | 257 | 227 | 196 | 165 | 128 | 93 | 55 | 37 |

| computing, kernel and network, disk, stolen, idle | three sites down, 75 to 110 s | the backlog drains, 120 to 150 s |
|---|---|---|
| The median server's machine, of those that are up | 54, 29, 0, 11, 7% | 47, 25, 0, 18, 10% |
| The median replica's | 56, 25, 0, 10, 8% | 59, 30, 0, 9, 2% |
| The median generator's; the most stolen from one | 18, 13, 0, 9, 60%; 59% | 20, 18, 0, 3, 59%; 60% |

- **It did not collapse.** The rate rose while the backlog grew, and the backlog was gone 45 s after the sites returned. The machines were busy throughout.
- **The rate misses its target** of 90% of the best in each 5 s. The best 20 s gave 9,506 a second, and the backlog's worst 5 s, from 70 s, gave 46% of that.
  Four sites of seven gave 53%. After the return it took 10 s to pass 90%.
- **Connections miss theirs,** of 1.1. In 188 s the generators' kernels opened 1,137,000, for about 868,000 visits by the schedule, or 1.3 each.
- The longest that a server logged of anyone in its line was 53 s. Of the generators, 86 logged a shortage of CPU, and 21 of memory.

## What stands in the way

1. **The seconds in which three sites fail.** A member whose sealer is cut off needs over 1 s by the rules alone, and [such members nearly fill the hundredth](earlier-runs-at-the-peak.md#the-ramp). The board's slower seconds add the rest.
2. **The sealer, for those who are sealed while they wait.** It is the largest part of N's slowest waits in about half of its faults. We did not measure how much of that is cold code, the liar or stolen CPU.
3. **Replicas that return.** They slow the board for some seconds as they catch up.
4. **CPU,** at over four times its limit. It is why 128 older cores are too few, and why a backlog drains at half the rate with three sites down. [No large part is left](a-cheaper-server.md) in the connections.
5. **The machines themselves.** Hosts took over half of some, and no two runs shared machines. One run cannot say how much of a miss is theirs.

## Wrong guesses

- We expected N's worst 5 s at the kills in turn, which had cost 5.1 s in [run I](earlier-runs-at-the-peak.md#at-the-targets-size). They were at the drill's ending.
- We planned M at 440 s of machines, and it took 550. That is why O was smaller, and its margin was still too thin.
