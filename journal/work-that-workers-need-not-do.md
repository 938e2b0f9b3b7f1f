# Work that workers need not do

A profile on many machines was flat, and left four guesses about the replicas. `scripts/measure-board` now counts requests by route, and the ballots that each
replica verifies. The times below are from single runs on a crowded 32-core AMD EPYC with AVX-512. The counts move far less with the crowd.

## Uneven verifying: changed

An origin preferred the authorities' own replicas as verifiers, to spare their counters. These are the ballots that each replica verified, of 100:

| | the seven own replicas | the other three | with three own replicas down: the four left; the other three |
|---|---|---|---|
| 0.3.0 | 52 to 55 | 9 | 84 to 95; 10 to 20 |
| asked in turn | 38 to 42 | 40 to 41 | 58 to 70; 57 to 64 |

The board is as fast as its busiest replicas, and the preference was worst just when replicas were down. The price is that a counter now skips 40% of the proofs
and not 53%. Counters verify in large runs, and nobody waits for them before the close. Plain rotation would give a dead replica's turns to its
neighbour, so the origin asks those that it asked longest ago.

## Polls that grow with the workers: changed

Every worker polled its sequencer for each commit and each head, and checked and synced that head. With the rota, most workers have no voter at any moment.
Those now rest for 250 ms (100 in these runs), or until a request waits. With four workers a replica at 1,000 a second, polls fell from 375 for each 100 ballots to 42.
Side by side at 600 a second, the two had the same waits within the noise. A quiet board is still followed at once.

## Small runs and bad ballots: left

The CPU for one ballot of 18 questions, in µs, by the size of the run. It is the best of eight passes over 960 ballots.

| 1 | 2 | 4 | 8 | 16 | 24 | 64 | 192 | 24, one with a false proof |
|---|---|---|---|---|---|---|---|---|
| 513 | 302 | 194 | 145 | 120 | 111 | 86 | 80 | 282 |

So a run costs about 430 µs and 85 for each ballot, and the 220 µs seen on many machines would be runs of three or four. A peer's run is one batch or a few, so the cure is
large batches, which is [the rota's](a-sealers-posts.md) job. Waiting for more than 24 would save a fifth at most.

A false proof costs its run about 4 ms in bisection. Only its origin pays, since it is never spread. One in a thousand is then 4 µs a ballot, or 1% of the board's verifying.

## Each ballot written twice: left

By threads, at 2,000 a second with one worker a replica: verifying 29% of the board's CPU, the transport 32%, sequencers 24%, syncing and signing batches 6%, and writing
bundles and retiring segments 4%. Serving the log from batches would save part of that 4%. It would need an index of every batch for good, and
[each worker's disk](settled-history.md) would keep repeats and batches that were never logged.

## What is left

Sequencers sent each other 14,000 to 16,000 messages a second at any rate from 600 ballots a second to 2,000. At 2,000 that was 790 of every 940 requests.
[Fewer rounds](fewer-rounds.md) have since cut that by more than half.
