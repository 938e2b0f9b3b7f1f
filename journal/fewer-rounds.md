# Fewer rounds on a busy board

## The problem

At 2,000 ballots a second, about two thirds of the board's CPU went on work that is done once for each batch or round, whatever it holds.
Sequencers sent 810 of the 970 requests for each 100 ballots. The median wait was 25 ms, where 60 would do.

The beat below was later halved to 24 ms, when [real machines](the-line.md#what-real-machines-showed) showed its wait. It is now [32 at the peak](the-boards-cost.md), with a pace of up to 25. The figures here are for 48.

## What was built

1. **A beat of 48 ms**, from 200 ballots a second. A turn of the rota is two beats.
2. **A pace that grows with the block**, from 10 ms to 30. The beat bounds the rounds only while workers share it, and wrong clocks or busy cores
   break that. In the simulator, with a batch every 7 ms, rounds fell from 85 a second to at most 34.
3. **Less mail.** A status goes with a vote once it is half due, and a head's signature may wait for the next round's vote. In the simulator a round
   of the 48 ms beat took about 320 envelopes, and now takes under 230. The votes alone are 180.
4. **A longer wait for a burst's end**, up to 8 ms, since large batches are certified further apart. Its gain could not be told from the noise.
5. A worker with no voters follows a busy log every 250 ms.

A quiet board, under 100 ballots a second, has no beat and small blocks. A lone ballot waits for nothing.

## Figures

All are from a 32-core AMD EPYC with AVX-512 that other work kept at a load of 40 to 150. So the waits are poor evidence, and the counts are good.
The CPU is the whole process's in the last phase, posting included. Each node has its own cache of checked heads, in 0.3.0's runs too.

```sh
scripts/measure-board 1 2000 4 healthy healthy healthy healthy
```

| three runs each, in turn | CPU a ballot, ms | p50, ms | p99, ms |
|---|---|---|---|
| 0.3.0 | 2.32, 2.28, 2.20 | 33, 26, 56 | 54, 44, 135 |
| now | 1.57, 1.62, 1.60 | 68, 95, 82 | 139, 165, 135 |

That is 70%, and the aim was half. At a calmer moment, with four workers a replica, the wait was 53 to 55 ms at the median and 85 to 97 at the p99. The steps, in one run each:

| | sequencers' messages for 100 ballots | CPU of the Java threads, ms |
|---|---|---|
| a beat of 16 ms | 811 | 2.19 |
| a beat of 48 ms | 469 | 1.52 |
| and less mail | 314 | 1.42 |

Of those 1.42 ms, verifying is 0.45, the transport 0.43, the sequencers 0.25, and storing batches and bundles 0.14.

With 20 workers at 6,000 a second the machine was nearly full, and the old beat had lengthened itself. So the CPU differs little there, and the wait does:

| one run each | CPU a ballot, ms | p50, p99 | everything 30 ms late |
|---|---|---|---|
| before these changes | 1.33 | 206, 365 | 485, 687 |
| a beat of 32 ms | 1.23 | 73, 136 | 495, 709 |
| a beat of 48 ms | 1.20 | 68, 119 | 390, 546 |

At 9,000 a second the machine had no cores to give (p99 700 to 900 ms), so that rate's wait is not known.

## Many workers

| `scripts/measure-board WORKERS RATE ...`, one run each | requests for 100 ballots | CPU a ballot, ms |
|---|---|---|
| 20 workers, 250 a second | 2,494 | 6.2 |
| 160 workers, 2,000 a second | 661 | 2.7 |

So with eight times the workers, each as busy, a ballot costs less. These workers are nearly idle, and the test flatters any design whose rounds are shared.
The harder comparison is with ten workers at the same 2,000 a second. Each further worker costs about 15 ms of CPU a second, and 20 requests for health
and 4 polls. At 30,000 a second, 160 of them would add under 0.1 ms to a ballot.

The ceiling was the number of rounds and batches, and not the log's growth. `SequencerBenchmark` at 30,000 entries a second kept the ordering thread 17%
busy with 312 batches a second, and 27% with 2,500, before the longer pace. It has no sockets and no workers. Both loads ran 80 to 100 rounds a second,
and each round costs a real sequencer 40 messages and two polls from each worker that has voters. The pace now caps that at a third.
A whole board has not been run at 30,000 a second.

With one of 40 workers 200 ms late, at 1,000 a second, 2% of the posts were sent twice in the first 5 s, and the p99 was 310 ms. In the next 5 s it was 109, against 103 before.

## A fault that the counts found

A test that expected one round for each batch got 6% more. Honest leaders were being passed over. A replica noted when it began to wait for a proposal,
and kept that time when its work ran out. If the next proposal came before its own burst had ended, it held the whole pause against the leader.

The first guess was that the longer wait for a burst had outgrown the 10 ms that a leader is allowed. Allowing 20 ms made it worse.

## Not built

- **One round for each beat, strictly.** On the crowded machine there were about 1.5. A pace as long as the beat would save up to a tenth of the CPU, and
  add some 20 ms to the wait.
- **Receipts in frames, or not as text.** Workers spend about 0.09 ms a ballot on the public port and on following the log together.
- **Receipts before the head's sync.** It is one sync for each round, so there are a third as many now. Without it a receipt could outlive every saved head.
