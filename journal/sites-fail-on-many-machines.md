# Sites that fail at the peak, on separate machines

## The question

One machine of 32 cores is full at 1,200 members a second, where a sealer's batches are small and most of its CPU is a fixed cost. So it cannot say what happens at thousands a second,
with servers as busy as at Kestrel's peak and 60 ms apart: **who waits when one site fails, and when three do, and where does the CPU go?** Version 3 of the ballot, and the drill's own distance, had never run on separate machines.

The smallest rig that answers it has one server of four cores for each authority, at 3,000 a second. That is each server's load in `kestrel-evening.hosts` at 9,000.

That rig's servers were full with three sites down, which left a second question: **who still waits when they have CPU and sockets to spare?** The same machines at 1,800 a second answer it.

The last question was the target's own: **does Kestrel's peak hold on 128 server cores?**

## Method

The workload is `kestrel-sites-fail`, with its rates scaled. Site 3 is cut off from 150 to 175 s, and sites 2, 5 and 7 from 200 to 225 s. The officer closes at 250 s.
The machines were virtual, on AMD EPYC. Their traffic passes through tunnels that use their own cores, and their hosts took 0 to 45% of the cores. **A full machine of four cores gave Java about 2.3.** Each column is one run.

- Runs B to E had `--warm-up`, and `tcp_slow_start_after_idle` off. In D and E the counters ran at `nice 19`, and there were 60 generators.
- The drill's distance has no TCP windows or loss, and a node that it cuts off still completes handshakes.
- In each run generators were short of CPU for some seconds, which counts as wait.
- B to E had compiler options that were later taken out, since they cost about 7% once warm.

## The runs

Waits are p50 / p99 in ms. *Calm* is from 90 to 140 s, to any answer. The rows for faults count receipts only. Every run kept every promise.

| | A | B | C | D | E |
|---|---|---|---|---|---|
| Commit | 67cd5b58 | 863b2e48 | 863b2e48 | 1c1493bb | 1c1493bb |
| Members a second | 3,000 | 3,000 | 1,800 | 9,000 | **9,000** |
| Each authority's machines × cores | 1 × 4 | 1 × 4 | 1 × 4 | 4 × 3 | 3 × 4 |
| Ballots | 574,131 | 567,305 | 341,638 | 1,366,789 | 1,723,573 |
| Calm | 511 / 1,007 | 413 / 699 | 352 / 466 | 568 / 6,643 | 384 / 637 |
| One site: first 5 s | 583 / 3,218 | 511 / 1,096 | 387 / 717 | 852 / 29,960 | 453 / 889 |
| One site: the rest | 491 / 750 | 444 / 944 | 363 / 539 | 4,853 / 51,596 | 512 / 1,014 |
| Three sites: first 5 s | 984 / 4,675 | 840 / 3,823 | 584 / 9,252 | 17,512 / 47,625 | 1,535 / 4,320 |
| Three sites: the rest | 755 / 26,782 | 824 / 30,543 | 392 / 11,886 | 18,958 / 41,053 | 1,649 / 23,691 |
| p99 of the worst 5 s | 28.5 s | 44.5 s | 20.8 s | 91.1 s | **24.9 s** |
| Longest wait | 38 s | 50 s | 45 s | 125 s | 43 s |
| Cast over 2 s before the close, and refused | 0 | 6,026 | 1,847 | 341,081 | 97 |
| Connections a member | 2.0 | 2.6 | 1.6 | 5.1 | 2.0 |
| Close to tally | 3.3 s | 3.2 s | 2.1 s | 21 s | 17 s |
| Warmed ms a ballot: servers, replicas, counters | 4.4, 2.6, 1.2 | 4.6, 3.0, 1.2 | 5.3, 4.3, 1.2 | 7.1, 2.9, 1.5 | 4.3, 1.9, 1.1 |

C's long waits are those of [one generator that collapsed](cheaper-generators.md#what-failed). For the voters of the other seven, three sites gave 530 / 1,485 in the first 5 s, then a p99 of 460 to 580, and 768 when the sites returned. None of them waited over 2.3 s from the first fault on.

On E's servers, 0.5.0 had given 557 / 886 when calm, 7,670 / 27,864 with one site cut off, and a p99 of 47 s at the worst. It ran cold, and with real delays.

## What bounds each miss

| target | E | the bound |
|---|---|---|
| Calm: 330 / 400 | 384 / 637 | Busy machines. The p99 was 310 to 470 in the first 30 s, at low rates. At the peak most servers are 55 to 80% busy, and a server's young collection pauses it for about 40 ms |
| One site: p99 500 | 889 to 1,014 | Most survivors are 70 to 90% busy. In C, with CPU to spare, the first 5 s still gave 717: we take that to be the time until a member or a sealer hedges |
| Three sites: p99 1 s, and nobody over 5 s | 24.9 s; 43 s | **The servers' CPU.** They gave 7,790 receipts a second of 9,000, at 89 to 96% busy. Machines with a replica and a counter were nearly as full. C suggests 20 such cores for each authority, which has not been run at 9,000 a second |

With three sites down a server seals 7/4 as many ballots, and each is dearer. In B, on a server with 2.3 cores:

| | |
|---|---|
| Members' loops | 1.07 cores, against 0.64 when calm. It made 1,300 to 1,450 handshakes a second for 770 ballots |
| Casting | 0.88, against 0.53. Committing with escrow slots was 14.5% of the process, and masks 13% |
| Collecting garbage; compiling | 0.12; 0.02 |

Two things make that overload worse than its size:

- **Sockets.** About 21,000 members read at each surviving server. From 14,400 connections, of 20,000 files, it hangs up after the greeting, so she pays for a second handshake.
- **Those who wait longest are not in the line.** It held 2,100 at most. The others were before the handshake, where the kernel drops connections in no order. So the median was 0.8 s while a fifth waited over 5 s.

Next come the replicas. In E one used 2.0 cores when calm and 2.45 with three sites down, and over half of that was verifying.

## Wrong guesses

- **We blamed A on the limit of 16,000 connections**, from arithmetic alone. The gauge never passed 14,400. Handshakes were short of CPU, and then got only a sixth of it.
- **More and smaller servers should have spared the sockets, and D was full before any fault.** A machine of three cores gave Java about 1.6, so an authority had 6.4 in place of 6.9, and smaller batches. D also had other machines than E, so the split may not be the only cause.
  In B two authorities ran two processes on their one machine. One of them used 2.0 cores when calm, where a single process used 1.5.
- **D also shows that receipts do not stay level past capacity.** They fell from about 8,700 a second to 6,100 with one site cut off, stayed there when it returned, and were 3,600 with three cut off.
- **We expected compiling to take much of a server in its first fault.** In A, with no warm-up, it took 0.04 to 0.1 cores.

## The size of a machine

**Are an authority's cores worth more in fewer machines?** One drill at 4,500 a second can give each authority another layout, under the same load.

It ran once, on 4adc9c48, with 482,447 ballots. Replicas had three cores each, and counters ten between them. Sites 2, 5 and 7 were cut off for 25 s. Each cell is calm, and then from 10 to 20 s into the fault.

| an authority's machines × cores | Java, cores | tunnel, cores | busy, % | connections accepted for each of its ballots |
|---|---|---|---|---|
| 1 × 8 | 2.4, 4.1 | 0.52, 0.72 | 52, 76 | 1.3, 1.8 |
| 1 × 7, on a quiet host | 1.7, 3.0 | 0.43, 0.58 | 39, 63 | 1.3, 1.9 |
| 1 × 6 | 2.6, 4.0 | 0.5 | 68, 86 | 1.3 |
| 2 × 4 | 2.5, 3.8 | 0.68, 0.88 | 51, 78 | 1.1, 1.4 |

**The host matters more than the layout.** One large machine saves a fifth of the tunnel's work, and loses that again to second handshakes, since one process ran out of sockets.

The surprise was the wait. Six cores at 4,500 a second are as loaded as E's twelve at 9,000, yet three sites gave 545 / 1,542 in the first 5 s and then 403 / 577. Only one survivor was that small, and here the replicas had CPU to spare.
So E's servers were not its only bound: its gates were often shut for the board, whose replicas shared their machines with counters.

A healthy member makes 41 packets at her sealer, by `tcpdump` on one machine, and about 18 of them are bare acknowledgements. Asking for the hours every 10 s took 8, HTTP/2's settings 4, and beats 6.

## A real network

The drill's own distance has no TCP windows or loss, and a node that it cuts off still completes handshakes. **What do packets of 1,500 bytes, 0.1% loss, real delays and real partitions add to the wait?** One machine for each site answers that.

It ran once, on f169283d, at 1,500 a second with 226,414 ballots. Each site had one machine of seven cores, at most 73% busy, and its kernel used BBR. Every promise held.

| p50 / p99 | real network | the drill's distance, in the run above |
|---|---|---|
| Calm, in a usual second | 345 / 490 | 347 / 420 |
| One site cut off: its worst second, and a usual later one | p99 914; 580 | |
| Three: the worst 5 s | 650 / 1,413 | 545 / 1,546 |
| Three: a usual later second | 550 / 870 | 400 / 520 |

With three replicas down a quorum needs all the rest, so we take the added 150 ms to be lost packets, each of which is then on everyone's path. The tunnel took 0.7 cores of a site, against Java's 2.1.

## The peak again

These runs followed fewer handshakes, cheaper arithmetic and counters that yield. Each had its question:

- F: **on B's rig, who still waits, and where does the CPU go now?** Its workload was a minute shorter.
- G: a third of the peak loads a server fully, and a replica only in part. **Do the replicas and counters of the 128 cores keep up at 9,000 a second?**
- H: G drew slower processors, and was full before any fault. **What size serves the peak with three sites down, with slack?**
- I: **does the last build meet the targets on 128 cores?**

Each ran once, with `--warm-up`, and kept every promise. Servers had no idle time to stock sessions beyond the start and the ramp. No process was given a priority from outside.
*Healthy* is the report's figure, which includes the ramp. CPU is in ms for a receipt.

| | F | G | H | I |
|---|---|---|---|---|
| Commit | acdd9189 | de45df40 | 8d78fce4 | 7b4fb987 |
| Members a second | 3,000 | 9,000 | 9,000 | **9,000** |
| Server cores; each authority's | 52; 1 × 4 | 128; 3 × 4 | 221; 3 × 7 | **128**; 3 × 4 |
| Processors | AVX-512 | **AVX2** | AVX-512 | AVX-512 |
| Ballots | 437,562 | 1,083,710 | 1,723,787 | 1,723,692 |
| Healthy | 353 / 441 | 759 / 101,069 | 338 / 452 | 369 / 663 |
| One site: first 5 s | 388 / 764 | 19,000 / 95,774 | 348 / 697 | 371 / 763 |
| One site: the rest | 376 / 475 | 18,133 / 86,654 | 344 / 425 | 396 / 578 |
| Three sites: first 5 s | 567 / 1,586 | 18,714 / 47,903 | 421 / 895 | 853 / 1,990 |
| Three sites: the rest | 403 / 632 | 17,711 / 41,575 | 401 / 514 | 729 / 1,360 |
| p99 of the worst 5 s | 1.6 s | 156 s | **0.91 s** | **2.0 s** |
| Longest wait | 3.0 s | 167 s | 2.0 s | 11.7 s |
| Cast over 2 s before the close, and refused | 0 | 622,982 | 0 | 0 |
| Calm CPU: servers, replicas, counters | 3.3, 2.5, 0.8 | 5.9, 2.4, 1.1 | 3.3, 1.8, 0.6 | 3.0, 1.5, 0.8 |
| Warmed CPU, with the faults | 3.7, 2.6, 1.1 | 10.9, 4.2, 1.7 | 4.0, 1.9, 0.8 | 3.7, 1.6, 0.9 |
| A server's tunnel, in cores: calm, and three down | 0.33, 0.43 | 0.46, 0.60 | 0.38, 0.48 | 0.35, 0.49 |

I's 6.2 ms is 72% of 0.5.0's 8.6 on the same layout, though not side by side. The aim was half, and at most 60%.

### What bounds each miss now

| target | I | the bound |
|---|---|---|
| Healthy: 330 / 400 | 369 / 663 | Slow machines, we think. One replica shared its machine with a counter and lost 29% to its host, so it was 97% busy. In H a usual second at the peak gave 340 / 410 |
| One site: p99 500 | 763 | Not CPU: H gave 697. The p99 is flat for exactly the 5 s of a review, so these are members who were sealed by the dead site, and learn of it only at Cast. They pay a missed beat and a new connection |
| Three sites: p99 1 s, and nobody over 5 s | 2.0 s; 11.7 s | **The surviving servers' CPU.** A profiled one used 2.4 cores, of which members' loops took 1.07 and casting 0.95. It made up to 1,300 handshakes a second for 780 ballots. Its line stayed nearly empty, so the longest waits are probably before the handshake |

- **G is the warning.** Its servers filled at 8,000 a second, and within 20 s receipts had fallen to 4,800 (B671). A profiled server then spent 55% of its CPU on masks, and 22% in ML-KEM, which ran as plain Java there.
- **We never tried 2 × 6 cores at the full rate.** The run on sizes showed no gain from larger machines, and one process holds the sockets of only about 670 members a second, so an authority needs three.
- **No size between 128 and 221 cores has run.** H's servers were about half busy with three sites down, so less may do.

## Before release 0.6.0

Each run's question, written before it:

- J: I left no record of each machine. **With three sites down, which of the 128 cores are full and which are idle, what do the full ones do, and where do the longest waits begin?** That says how to divide the cores, and what to make cheaper.
- K: **does the first mend of B671 shorten the waits with three sites down?**
- L and M: **does the release meet the targets on 128 cores,** on two sets of machines?
- N: **does the sizing guide's largest row still hold?**
- O: one machine's generators starve before its servers do. **Do receipts stay level past capacity now?** B's rig is the smallest that can tell.

Each ran once, with `--warm-up`. K had counters added to the code. L to O ran at the same time, each on its own machines, and may have shared hosts. [Earlier figures](earlier-figures.md#the-peak-on-many-machines-060) has the other figures of K, M, N and O.

| | J | K | L | M | N |
|---|---|---|---|---|---|
| Commit | 7191dd6e | a95194ee, before a rebase | 4ea994f7 | 4ea994f7 | 4ea994f7 |
| Server cores | 128 | 128 | 128 | 128 | 221 |
| EPYC family | 25, **AVX2** | 26 | 25 | 25 | 25 |
| A calm server's cores: Java's, and taken by the host | full | 1.35, 0.25 | 1.77, 0.42 | 1.65, 0.21 | 1.78, 0.88 |
| Ballots | 1,069,382 | 1,723,697 | 1,642,548 | 1,584,164 | 1,723,557 |
| p99 of the worst 5 s | 163 s | 2.0 s | not known | 52 s | 1.3 s |
| Cast over 2 s before the close, and refused | 637,459 | 0 | not known | 124,940 | 0 |

We gave up L's machines after its audit, seconds before its report was written. The others kept every promise.

- **J repeated G.** Three authorities' servers filled first, with 60% of their CPU in masks, and their relayed frames rose from 190 to over 300 a second. That fits [masks ordered twice](masks-ordered-twice.md). Receipts fell from 7,900 a second to 5,100, or 65%.
- **In K that mend did not shorten the waits with three sites down.** Ten of the twelve surviving servers were 85 to 97% busy. Each held over 18,000 sockets, and made about 1,200 handshakes a second for 750 ballots.
  Members' loops took 45% of a profiled one, of which handshakes were 20 points, and casting took 40%. Lines were nearly empty, and up to 1,300 packets a second were dropped at the listening queue.
- **In M the board gave way too.** With three sites down a quorum needs every replica. One lost 2.3 of its four cores to its host, and two that shared with counters paused for up to 0.6 s to collect garbage. A worker's wait for a receipt rose to 3 s.
  We put the difference from K down to the machines, and did not run K's build on them to show it.
- **O still lost a fifth.** Each server dropped 32,000 packets a second at its listening queue, and shed about 30% of the connections that it accepted. So the crowd waits before the handshake, in no order.

### Dividing the 128 cores

We kept the division, and ran no other. With three sites down in K, the surviving replicas' machines were 69 to 96% busy, and a replica alone used 2.2 to 2.35 cores, which three would not give it.
Only the failed sites had much idle time. M shows that a replica has no core to give a server.
