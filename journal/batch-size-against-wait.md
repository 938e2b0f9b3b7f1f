# Batch size against wait

Every batch and every round costs all replicas messages, syncs and signatures, however few ballots it holds. A profile
of 0.2.0 with ten replicas at 1,000 ballots a second showed 12 busy cores: 36% in the transport, 22% in the sequencers and
only 18% in verifying. A slower pace shared that cost, but a ballot then waited at four steps: for its batch, at the
peers' verifiers, for its certificate's check and for the next round. Operators had to choose between 10 and 40 ms. On a
crowded machine at 1,500 a second, 10 ms gave a p99 of 1,143–2,050 ms and 40 ms gave 277–366. With cores to spare it was the other way round.

## What was built

1. **One beat.** All workers send at the multiples of 16 ms on their wall clocks. Peers then verify, sync and check a
   burst together, and one round orders it, so a ballot waits once. The period follows the board's rate and the worker's own queueing.
2. **A rota.** With one beat there were still ten small batches in each. Clients that post for many now go to the same
   few workers, which change every 64 ms. Every worker still takes any ballot.
3. **Less mail.** Sequencers send one-way frames. A head's signature goes at once only to the replicas where voters wait.
4. [Four verifiers](who-verifies.md) instead of ten, and [tables for Ed25519](one-rule-for-heads.md).

## Figures

Ten replicas and the posting servers in one process, on a quiet 32-core AMD EPYC with AVX2 only. One run each, third
phase. CPU is for the whole process. The first two rows are 6e3c276's path, which has the new transport and Ed25519 already.

```sh
scripts/measure-board 1 2500 5 healthy healthy healthy     # and: 2 9000 4 ...
```

| path | 2,500/s: CPU a ballot | p50, p99 | 9,000/s, 20 workers: CPU | p50, p99 |
|---|---|---|---|---|
| pace 10 ms, ten verifiers | 7.2 ms | 40, 58 ms | 3.3 ms, saturated | 669, 1,213 ms |
| pace 40 ms | 3.7 ms | 100, 144 ms | | |
| beat, four verifiers (78ded42) | 3.9 ms | 32, 43 ms | 2.6 ms | 64, 103 ms |
| with the rota and less mail (1c5e35e) | 2.8 ms | 35, 50 ms | 2.4 ms | 57, 103 ms |

A second run of the last row at 2,500 a second, while the host was short of CPU, gave 3.8 ms and 56, 105 ms. On a busy
AVX-512 machine at 1,000 a second, the rota alone took the board from 5.6 cores to 3.6.

## What is left

The beat has since become [24 or 32 ms](the-boards-cost.md), and a turn 96. The rest of this page is about 16 ms.

The aim was a third of the CPU at under half of the wait. Against a pace of 10 ms the CPU is 39% at a slightly shorter
wait, and against 40 ms it is 75% at a third of the wait. A round still takes about 200 messages and 30 syncs. A longer
beat would halve those and add 16 ms to the slowest ballots. Collecting votes at the leader would cut the messages
fourfold, and add two or three hops. The second was not built. At 9,000 a second the rota needs five workers, and gains little.

## Wrong guesses

- "A batch costs about 2 ms over the whole board." It was nearer 6: a small message cost about 60 µs with its wake-ups,
  and a run of verification has a fixed cost of several ballots.
- "Workers can agree on the beat by hearing each other." On paper that makes two waves. Wall clocks need no messages, and a wrong
  one loses only the sharing.
