# 9,000 members a second from home, on separate machines

> These runs are of 0.3.0 and the builds before it. Their client and sealer, with hedges, refusals and `/ready`, have been replaced by [the line](../docs/spec/casting.md).

[The honest load](honest-load.md) showed that 0.2.0's design could not serve members at home. This is what the
[relay](relay.md), the [new transport](transport-on-netty.md) and the [board's beat](batch-size-against-wait.md) did on real
machines. Each row is one run. Waits are p50 and p99 from Cast, in ms. Runs under three minutes are on cold JVMs, so their CPU
includes much compiling.

## Direct against relayed

The same build (501cfbf), machines and load: 2,500 a second for 40 s, with 2 s of reading, on 128 server cores.

| route | connections a member | wait | servers' CPU a ballot | voter's |
|---|---|---|---|---|
| direct, `"direct": true` | 11.7 | 60, 864 | 17.3 ms | 17.2 ms |
| through her sealer | 1.05 | 40, 67 | 12.1 ms | 9.4 ms |

The direct run's tail was worst while the JVMs were coldest, and some generators were short of CPU in it, so the gap in the p99 is
overstated. The relay is the default, and the direct route stays as its fallback.

## A collapse that no small test showed

At 6465f61, with 14 four-core servers, the healthy wait was 49, 100. Then three authorities and three replicas were paused for 15 s.
Receipts fell to between 60 and 2,300 a second and stayed there for two minutes after the pause had ended. Nobody was lost, and the p99
was 160 s.

The other eight servers went from 52% to 99% busy in ten seconds. From then on the clients' own caution was the load: for 1.17 million
ballots they hedged 20 million times, opened 10.6 million connections and sent 29 million requests to the board. Only 1,788 were ever
told that a server was busy. In a booth a shared retry budget had hidden this. [Pacing a lone voter](silent-authorities.md) ended it.
We gave the authorities 21 servers in the same step, so we cannot say how much each change did.

## What we learnt about size

- **A four-core machine here gives Java about 2.3 cores.** The rest goes to the kernel's packets, the tunnel and the host. We had sized
  by the JVMs' CPU, and so had far less room than we thought.
- **Size the authorities for four, not seven.** With three away, the others seal 7/4 as much, every reader of a lost sealer begins
  again, and every ballot needs standby slots. Servers that are half busy when healthy are then past their limit.
- **Coming back is worse than going.** At 501cfbf the p99 was about 480 while six nodes were paused, and 6,416 in the 10 s after they resumed.
- **A fix that is only reasoned can be the next fault.** Several changes for that, each with a passing unit test, took the p99 during the
  pause from 687 to 17,867 on the same machines (e1e37cb). [Silent authorities](silent-authorities.md) has what followed.

## A burst of 27,000 a second is unsolved

| build | wait before the burst | receipts a second while behind | longest wait | busy replies | hedges |
|---|---|---|---|---|---|
| 501cfbf | 76, 125 | 16,200, down to 5,400, and back to 14,000 | 71 s | 6,481 | 0.96M |
| 89909d8, an hour later on the same machines | 145, 355 | 8,700, down to under 100, and back to 13,000 | 100 s | 382,690 | 2.6M |

Nobody was lost in either. The machines were much slower in the second, and generators ran out of CPU and files in both, so we cannot say whether the
code got worse. It may have: between the two, servers began to refuse `/ready` and to report each other as slow, and each refusal costs a handshake. The first thing to do
is to run both builds in turn, with twice the generators.

## The runs behind the published figures

| runs | commit |
|---|---|
| `kestrel-home`; 60 ms links; 72 cores; the first `kestrel-two-minutes` | e1e37cb, before the last changes to how authorities treat silent peers |
| `kestrel-home-faults`; the second `kestrel-two-minutes`; abstention | 89909d8, but for a rebase |
| `kestrel-home-burst` | 501cfbf, and then 89909d8 likewise |
| One machine | 919308d on A; 97da898 and ec2b27c on B |

We did not make the run on 1,000 machines. Overload from home and the CPU are both unsolved at Kestrel's size, so the path will change, and we spent the machines' time on those.

## Why the CPU did not halve

In booths, run in turn with 0.2.0 on the same 128 cores for two minutes, a ballot cost 3.99 ms against 4.23, and the wait was 68, 118
against 91, 137. A second pair, when the hosts were busier, gave 4.65 ms and 88, 196 against 4.84 and 103, 158: a worse tail than 0.2.0's. The arithmetic did shrink: 4 replicas verify a ballot where 10 did, a counter skips what its own replica verified, and
a seal has a fifth fewer terms. But:

- **Arithmetic was under half of the cost.** A replica handled 23,000 TCP segments a second, and the kernel's time is in these figures.
- **The shorter wait was bought with smaller batches.** The board alone shows the trade: 7.2 ms a ballot at a p99 of 58 or 3.7 ms at 144
  before, and 2.8 ms at 50 now. The gain went to the wait.
- **The layout was sized for faults at home.** Spread over 21 servers, a booth load fills few vector lanes, and each of the 38 JVMs
  compiles the same code. In a profile taken a minute into the load, the compiler's threads were still the busiest of a replica and of a
  server, though starting the profiler causes some of that.

What is left to try: posts in frames of many ballots, a booth's mask requests in frames too (six of its ten exchanges), and a beat that
gives up a few milliseconds of wait for fuller batches.

## Wrong guesses

- `kestrel-home` missed its p99 by under a tenth while generators reported long collections, so we gave them ZGC and expected to meet it. The worst second's p99 did
  fall, from about 290 to about 140, until the rate neared its peak. Then ZGC's own work used up some generators' CPU, their voters piled up and took their files, and the p99 was 21 s.
  In a burst the same setting cut receipts to under 600 a second, and we stopped that run as it drained, unchecked. The generators need more machines, not another collector.
- Flight Recorder puts a quarter of all samples in `Objects.checkIndex`, and turning the Vector API's bounds checks off seemed to gain
  10 to 25% in two pairs of runs. The machine's load was falling at the time. Four pairs run side by side showed nothing, as
  [the earlier trial](scalar-against-vector.md) had.
- A short reading time is not a cheap stand-in for a long one. With 5 s, one voter in a hundred presses Cast within 1.6 s of arriving,
  so trouble on arrival enters the p99. It is the harder test, and we kept it for faults.
