# Posting to the nearest replica, and workers far apart

## The problem

With round trips of 60 ms, the healthy wait was 418 ms at the median and 692 at the p99. A sealer posted to whichever replica was on duty, so two of the ballot's twelve one-way delays only
reached a worker and came back. A silent worker was found only when later posts overtook its own, which took about a second.

**The healthy p99 is mostly not the board's.** Alone on a quiet machine, the old board's p99 is 60 ms above its median, and not 270. The drill has 5% of hasty members, so its p99 is about their
80th percentile. Their open, commit and response come after Cast, and the medians of those steps fell in buckets that end at 140, 70 and 70 ms. That is an inference: we did not rerun the drill without them.

## What was built

[The board's API](../docs/spec/board-api.md#how-a-sealer-posts) has the rules.

- **Pings** give each link's distance, and find a silent worker in 50 to 75 ms. The answer passes through the worker's sequencer, so one rule covers both. Silence is counted in the sealer's own ticks, so its own pause blames nobody.
- **Scouts.** Once one replica has all of a sealer's posts, nothing overtakes them. Without scouts a near liar could slow them all, and the sealer would take that for usual.
- **Lateness apart from distance.** An ack was late after three usual waits, about 210 ms. Only the work is now tripled, which gives about 95. The design asked for each link's round trip. The quorum's is one number, and is what a certificate waits for.
- **Acks to the sequencer, the order synced before its head, hedged sibling copies, and a beat in steps of 16 ms.**

## Figures

Ten replicas and seven posters in one JVM, on a quiet 32-core EPYC. Waits are from the sealer, so a member adds her own 60 ms. The two sides differ only in these changes, and ran in turn, three times each.
Sequencers did not yet use the acks, overlap rounds or have stand-ins. Each figure is the median of the runs, and a run's healthy figure is the median of its third to seventh phase.

```sh
h=sites-healthy; scripts/measure-board 1 7500 4 $h $h $h $h $h $h $h sites-silent healthy healthy
```

| 7,500 a second | before | after |
|---|---|---|
| Far apart: p50 / p99, ms | 375 / 434 | 308 / 368 |
| The p99 of the 4 s after three replicas fall silent, in each run | 1,664; 1,645; 1,735 | 764; 607; 646 |
| CPU for a ballot, far apart, µs | 1,810 | 1,980 |
| No distance: p50 / p99, and CPU | 78 / 120; 1,860 | 75 / 133; 2,030 |

The last row's loss came with putting a worker on duty for 700 ballots a core, which made six origins where there had been four. It is now 1,000 a core, and that was not measured again.

Each change by itself, switched within one run at 600 a second on 14 shared cores, with the new rounds and a beat of 24 ms. A phase is 5 s, and there were one or two of each.

| | p50 / p99, ms | CPU, ms |
|---|---|---|
| All of it | 237 to 241 / 265 to 278 | 7.2 to 7.8 |
| The rota in place of the nearest replica | 296 / 323 | 4.9 |
| No acks to the sequencer | 262 to 265 / 290 to 295 | 6.5 to 7.1 |
| The order synced after the head | 238 to 240 / 269 to 276 | 7.2 |
| A beat of 16 ms | 229 to 232 / 256 to 260 | 8.0 |
| All of it, as three replicas fall silent | 254 / 493, and 321 from 2 s on | 6.4 |

So **the nearest replica buys 58 ms with CPU**: seven origins send small batches where one to five sent large ones. That is half as much again at 600 a second, and a tenth at 7,500.
On separate machines at 3,000 a second, replicas went from 2.6 to 3.0 ms, with the new rounds too. Far apart, the beat is therefore now 32 ms at light load, which in another run gave 244 to 257 / 278 to 325 for 6.3 to 6.6 ms of CPU. It is 48 as soon as work queues, which is not measured.
The early sync shows no gain on a disk this quick. Hedged sibling copies have a test, and no measurement.

One drill had members at home, 200 a second on 14 shared cores, none hasty, and a beat of 24 ms. It kept every promise for 7,298 ballots. The healthy wait from Cast was 342 / 434.
The p99 of the first 5 s was 566 ms with one replica paused, and 546 with three cut off. The aim for one is 500. Its sealer's members pay the silence, and a round trip to another replica.

## Tried and left out

| option | why not |
|---|---|
| A spare verifier, in "Tell sequencers of acks, and judge lateness apart from distance" and "Revert the spare verifier" | 5 verifications for 4. The p99 was 336 to 376 ms with it and 332 without. Without it a silent verifier costs about 100 ms, and only to the batches of its first 100 ms |
| Acking alone after 50 ms with no sibling | It weakens what an ack means. Origins already go round a slow replica |
| Not hashing a ballot again for its bundle | 1.1% of the board's CPU, and it is the last check before the other copy is deleted |

## Wrong guesses

- **"Twice the slowest of eight pings is patient enough."** On a saturated board, sealers sent 3 to 50% more posts. Hiccups are now remembered for seconds, and a scout benches a link without copying its posts.
- **"A trial that gets its receipt has passed."** A liar that added 250 ms came off the bench each time. A slow trial now fails.
- **"A rare post is lost somewhere."** The benchmark's longest waits were twice the usual in some runs. Its posters had no authority's key, so after a rough start `EchoGuard` could hold their posts. One run with keys showed none.

## CPU

The aims were half at the peak and 60% at light load, and **both are missed**. Screening no longer decodes a ballot, and workers look at fewer files' lengths. By the profiles each was about 1%.

| share of the replicas' CPU | compiling | verifying | transport and its handlers | sequencers | batches and bundles on disk |
|---|---|---|---|---|---|
| A drill at 200 a second, after its warm-up, short of CPU | 45% | 10% | 23% | 11% | 4% |
| The board alone at 4,000, short of CPU | 4% | 52% | 19% | 8% | 9% |

What remains is paid for each beat and each round. A longer beat is the only large lever that workers have, and it costs wait.

## Links

Every process asked all ten sequencers for their health, and every sequencer greeted every worker. Workers now greet their like in each replica. That alone would call a worker cut off when the same-numbered worker is down
in four replicas, so a greeting falls back to the sequencer, and asks to be called back. `IdleLinksTest` counts the links at two sizes. A worker still has a link to each of its own siblings, and each counter asks every worker at the close.

## The late close

With three sites paused, a drill's deadline came at 10 s and its tally at 47.8 s. The counters waited 32 s, signed 2 s later, and had opened after 3 more. 30 s of that is the wait for silent counters,
which may hold an extension ([the model's](../docs/spec/closing-model.md) property 8). No worker is at fault, and the board takes no ballot meanwhile.

One cure is to wait only 3 s at a counter that knows of no later deadline and has missed nothing. Since t is a majority, one of any t honest signers would still wait in full. But an extension with one lying signer would lose its 30 s,
and `LaterDeadlinesTest` requires the wait in just that state. So it stays.
