# Overlapping rounds, stand-ins and acks for leaders

**The problem.** With sites 60 ms of round trip apart, [a drill's steps](distance-in-drills.md) showed that ordering and the head took half of a member's wait.
One delay, δ, is 30 ms there. From a batch's start to its certified head took 7δ and the wait for a round of 2δ. Each failed leader's turn added another δ for as long as it was down.

**The floor.** The batch, its acks, the block, two votes and the head's signatures are 6δ, or 180 ms. Blocks cannot follow each other in less than δ while leaders change, so the mean wait for one is δ/2.
That gives 195 ms at the median and 210 at the p99. The simulator's links add up to 3 ms of jitter to each delay, which makes these about 208 and 224.

[The specification](../docs/spec/consensus.md#rounds) has the rules that were built.

## What each change gains

`FarBenchmark 3`: ten real `SequencerCore`s and the workers' code for acks, in simulated time with fake signatures, and 125 batches a second. Waits are p50 / p99 of the worst 5 s in ms, from a batch's start to its head, as means of three seeds.
*Uneven* puts the replicas at random in a square, with the same mean delay.

| each on top of the last | even | uneven | up to 15 ms of jitter | rounds a second | one replica's envelopes a second |
|---|---|---|---|---|---|
| Before | 267 / 406 | 288 / 479 | 316 / 424 | 18 | 576 |
| Early proposals, stand-ins, quicker judgement | 239 / 258 | 267 / 333 | 296 / 327 | 30 | 667 |
| Acks, only in envelopes that leave anyway | 213 / 254 | 244 / 299 | 269 / 316 | 30 | 671 |
| And in their own to two leaders | 210 / 227 | 235 / 308 | 259 / 288 | 30 | 814 |
| Certificates checked and spread once a round | **210 / 229** | **233 / 283** | **260 / 288** | 30 | 652 |

Envelopes of acks to a third leader gained nothing on the even map, and cost 90 more a second.

| p99 of the worst 5 s, and of the last 5 s | before | now |
|---|---|---|
| One killed | 439, 435 | 268, 229 |
| One slow by 50 ms | 450, 439 | 266, 228 |
| One paused for 3 s | 549, 377 | 339, 228 |
| One cut off for 0.4 s in every 1.7 | 721, 711 | 406, 373 |
| Three in a row killed | 457, 453 | 360, 236 |
| The same, uneven | 687, 611 | 497, 348 |
| Three slow by 110 ms, which is about the patience | 584, 564 | 440, 235 |
| Three slow by 410 ms, just over the time-out | 629, 452 | 404, 236 |
| Three restarted in turn | 419, 408 | 298, 228 |
| Three never propose | 748, 496 | 586, 228 |
| Three show two blocks | 690, 690 | 497, 489 |

"Now" also has the workers' shorter patience for acks, to which paused, cut and very slow replicas owe most of their gain: without it, one paused replica gave 528.

### On real nodes

`scripts/measure-board 1 450 10 sites-healthy sites-healthy sites-healthy sites-silent`: ten whole replicas on sockets and files, on 15 cores of a shared machine, one run each, one after another. Waits are p50 / p99 in ms, from a post to its receipt.
The workers' code is the same in all three. CPU is that of the Java threads, in µs a ballot, in the third phase.

| | healthy | three silent: all 10 s | from 2 s on | CPU: ordering thread | CPU: all |
|---|---|---|---|---|---|
| Before | 271 / 355 | 342 / 514 | 341 / 484 | 1,481 | 6,800 |
| All but the acks | 277 / 365 | 320 / 499 | 319 / 357 | 1,678 | 7,656 |
| Now | **242 / 277** | 287 / 443 | 287 / 327 | 2,025 | 8,089 |

The middle row understates early proposals, since its certificates wait for the next vote with no acks to overtake them.

**The price is a fifth more CPU on a far board at this light load,** or 0.06 cores a replica. It is paid for each round and batch, and not for each ballot. Before certificates were checked once a round, an earlier run gave 257 / 300, with 2,753 µs in the ordering thread and
15.3 envelopes a ballot, where there are now 12.3. That run had a profiler on, and its other threads took a sixth more too.

A turn now has both votes and a commit, so a ballot would pass six of the sequencer's syncs in series. The two files are therefore synced at once when a sync takes 1 ms or more, which leaves three. That gain was not measured by itself.
Nor was the seals' running hash, which hashes each stretch's digest once, where each signature hashed them all.

A drill of `workloads/far-sites-short.json` with other faults had replicas 8, 9 and 10 lie together for 6 s each, and then killed them in turn. From Cast, hasty members included, the healthy wait was 319 / 497 ms.
The p99 of the first 5 s was 680 under `equivocate`, 664 under `bad-parent`, 571 under `slow-leader`, and at most 559 around the kills. It is one run, with every other change of that day.

## Decisions

- **At most f are passed over.** The design had no bound. With opinions that last a second, a crowded machine could then have had everyone passed over. With the bound a stand-in always exists, and giving a round up for a slow leader could be deleted.
- **A leader also proposes early after its vote to nullify.** That saves a δ at each failed round, and needs only the second proposal that a nullified parent needs anyway.
- **Only the leader makes certificates from acks.** If every sequencer did, each would check its own seven signatures, the origin's and the leader's.
- **Nothing changes where replicas are near.** Below a delay of 10 ms the pace sets the rounds, so acks would buy nothing and are not sent. At 1 ms and 8 ms the simulator gives the same waits and rounds as before, and mail within 1%.
  Far boards keep the longest pace, so there are never more than 40 rounds a second there.
- **A voter gives up after the patience if anyone has.** A leader that showed its block to too few used to cost the whole time-out.

## Wrong guesses

- **Pacing by the last two blocks' arrivals** looked like a way to bound the rounds with no estimate of the delay. But one δ was still added to every two rounds: they took 40 ms, where 33 was possible. Votes to finalize and to notarize then left apart, so there was also a quarter more mail.
- **"Ordering is cheap, so twice the rounds are too."** A profile showed a third of the ordering thread in checks of one or two certificates each, whose fixed cost is most of their cost.
- **The simulator's new check that a parent is notarized failed in seed 20,002,307.** The product was right. A replica had synced its vote, crashed before sending it, and later put it in a certificate, where the checker did not look for votes.

## Not built

- Locked head signatures, which would save one more δ.
- Fewer envelopes. A round needs 9 from each replica, and 3 more for acks and the block, but takes about 21, since its two votes and its head often leave in different turns.
