# What is left of the board's cost

## The problem

At 9,000 ballots a second the fleet's replicas took 2.0 ms of CPU for a ballot, and its counters 1.0. We guessed that two thirds of that was overhead, and
aimed to halve it. **The guess was wrong, and the aim is missed.** Replicas gained a twentieth at most, and counters nothing that shows.

## The profile

Ten replicas and one counter ran as separate JVMs, warmed, with 21 posters of ready-made ballots in another. They had 13 cores of a 32-core EPYC with AVX-512,
which other work kept at a load of 50 to 140. The figures are µs a ballot, from each thread's CPU time and async-profiler, before the changes below.

| ten replicas: 1,020 | | seven counters, scaled from one: 570 | |
|---|---|---|---|
| verifying, 4 times | 475 | verifying 4.2 times, and summing | 480 |
| transport, with its handlers and the kernel | 237 | reading the log | 55 |
| sequencers | 106 | compiling | 22 |
| bundles: writing 27, hashing 14, reading 7 | 61 | | |
| syncing and signing batches | 57 | | |
| compiling and collecting | 32 | | |

So arithmetic is 60%. The fleet's totals are 1.8 to 2 times these for both roles, which suggests slower cores there, and no hidden overhead.
Of verifying, 38% is the large sums, 26% decoding 22 points, 21% scalars and 10% SHA-512.

For each ballot the board sends 1.04 messages between sequencers and 0.21 batches, beside the post and its receipt. It makes about 19 system calls and 0.4 syncs, and its threads are woken 5 times.

## What was changed

| change | why | gain |
|---|---|---|
| A pace of 25 ms at most, and a beat of 32 from 2,700 a second | The pace was 30 and the beat 24, so each burst waited for the round before it. | At 3,500 a second the p50 was 41 to 47 ms, against 48 to 53. At 9,000 there are 15 batches sent for 100 ballots, against 21. |
| A burst is proposed once it is as large as any of the last four | The leader waited 3 to 8 ms for silence. | 9 ms from the last certificate to the head, against 14, in `PeakTest` |
| The beat lengthens only when certificates take 64 ms over their best | It doubled at 24 ms over, which a large batch can take to verify on a slow core. Batches then doubled too. | Not measured apart. It may explain the fleet's p50 of 142 ms. |
| A sealer's posts leave every 8 ms, eight in a row to one worker, and a head's note is read once | Each post had its own packet and wake-ups. | Posters: 98 µs against 118 to 124 |
| Counters add points in lanes | | 1.5 µs at each counter |
| A slow leader's relapse counts twice | With a shorter healthy wait, its trials took the p99 past three times that. | `PeakTest` holds |

| two runs each, in turn, at 9,000 a second | replicas, µs | one counter | p50, p99 in ms |
|---|---|---|---|
| before | 1,082; 1,088 | 83; 93 | 106, 235; 188, 385 |
| after | 981; 1,082 | 82; 86 | 70, 155; 92, 240 |

The cores were nearly full and shared, so these waits are poor evidence. An earlier run of the old code gave 1,032 µs and 77, 202.

| `scripts/measure-board 1 2000 5 ...`, one run each: p50, p99 | healthy | three silent: all 5 s; from 2 s | three slow: the same |
|---|---|---|---|
| before | 32, 50 | 34, 213; 33, 54 | 44, 248; 39, 60 |
| a beat of 32 ms at every rate | 37, 58 | 51, 336; 51, 90 | 43, 251; 40, 64 |
| after | 35, 57 to 69 | 35, 262; 32, 59 | 32, 215; 30, 48 |

So at this rate the wait is no better, and perhaps 3 ms worse, which is about what gathering the posts costs.

## Tried and left out

| option | result |
|---|---|
| A beat of 24 ms and a pace of 18 | p50 49 to 60 ms against 57 to 65 at 9,000 a second, for 5% more CPU |
| A beat of 48 ms, and posts every 16 | 20% less CPU, for a p50 of 65 to 73 ms |
| Fixed bases as ordinary terms of a large sum | 2% in runs of 24 to 58, and 9% worse in runs of 4 |

## Not built

- **Frames for posts.** Sharing packets needs no new protocol. What frames would save beyond it is HTTP/2's headers, about 20 µs for both ends.
- **A counter that trusts four organisations.** It would skip a ballot that four authorities' own replicas have verified, and origins would choose those as verifiers.
  By the profile, counters would fall from 570 µs to about 200. But an honest counter would no longer halt on a bad ballot when four organisations lie, and verifying would be uneven again.
- **Passing on square roots**, so that later verifiers check each point in place of decoding it. By estimate that saves 8% of the whole, and sends a third more bytes.
- **Not hashing a ballot again for its bundle**, for 14 µs. It is the last check before the only other copy is deleted.

## A cold restart

`scripts/measure-restart 10 16390` starts 10 replicas and 7 servers at once, with a real roll of 4.2 million and a log as long. All 17 JVMs shared the 13 cores, and the page cache was warm.

| | first receipt, s | a replica's CPU by then, s |
|---|---|---|
| before | 15.2, 16.2, 16.3 | 12.8 to 13.0 |
| after | 9.8, 11.1, 11.6, and 17.5 at a load of 240 | 7.9 to 9.7 |

**The target of 4 s is missed** where nodes share cores. The worst part was that each replica hashed all seven standby tables at its start. It now only reads them
ahead, and a block is hashed at its first use, as before. It also skips its accounting for each batch of old history, which took 0.6 s.

A replica alone on four cores listens after 1.9 to 2.2 s, and has indexed the log after 3.7 to 4.1 s. So even separate machines would just miss. What is left is
compiling (2.6 s of CPU), the sequencer's replay (1.0 s) and the worker's tree.
