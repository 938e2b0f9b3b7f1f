# A voter for a millisecond

**The problem.** A played voter cost 3.6 to 7.1 ms, as much as all the servers together. On 1,000 machines, 220 generators must play 136 voters a second each, on one core. The aim is 1 ms.
[Earlier work](cheaper-generators.md) kept the real client, and its profile had no large part left.

## What changed

In a throwaway election she needs no secrets. So 31 voters in 32 are *lean*, from 200 voters a second. All of it is in `lab.drill.lean`.

| change | why a server should do as much as before |
|---|---|
| Her ML-KEM keys have a secret of zero, so decapsulating is reading 256 digits and one hash | Encapsulating takes constant time. Each of 256 keys has its own matrix |
| Her Diffie-Hellman keys and her signatures' nonces are 1, and her proof's nonces are 0 | Sealers work in constant time, and replicas on values that the sealer has made random |
| She verifies no signature. Her generator verifies each head once | A server cannot tell |
| Her steps run at once on her loop, with no batcher | The same |
| A TLS 1.3 client of its own plays the same trick | It offers the real client's key shares, which `LeanNetworkTest` checks |
| An HTTP/2 client of its own, on loops that turn every 8 ms | It sends the real client's frames, and leaves handshakes as Chromium does |

She runs the rules of `voter.visit`, and `voter.casting` makes her requests. The product has only the interface `StandIn`, and nothing that implements it.
`EscrowProver.finishUnchecked` is gone, so the product has no way left to skip her last check.

A prototype measured her arithmetic alone, in batches of 18: 380 µs in place of 1,570, or 460 in place of 1,920 with three authorities absent. Masks, sealing and verifying took 0.95 to 1.04 of their time.

## The first gain: 3.4 ms

`workloads/generator-cost.json` ran at 300 a second for 40 s, after the usual warm-up, with two generators. Three drills ran side by side, each on ten cores of one AMD EPYC, in three rounds. Each had about 11,900 ballots.
The figures are warmed CPU, in ms a ballot. Every drill that finished kept every promise.

| voters | generators | authorities | replicas | p50, ms | handshakes a visit |
|---|---|---|---|---|---|
| All real, rounds 1 to 3 | 8.6; 8.7; 7.7 | 14.9; 15.8; 15.1 | 6.4; 6.9; 7.0 | 3,563; 3,159; 2,337 | 2.2; 2.3; 1.9 |
| One in 32 real, rounds 2 and 3 | 3.4; 3.4 | 16.4; 15.8 | 8.7; 8.6 | 495; 448 | 1.1; 1.3 |
| The same in round 1, with 9,489 ballots | 6.1 | 24.5 | 9.6 | 1,915 | 4.6 |
| None real, round 2 | 3.1 | 16.9 | 8.9 | 472 | 1.2 |
| One in 32, with `-XX:CompileThresholdScaling=0.2`, round 3 | 3.1 | 15.9 | 8.5 | 458 | 1.1 |

- **A voter costs 3.4 ms.** By thread, the lean loop took 1.75, the compiler 0.6 to 0.9, real voters' threads 0.5 and the main thread 0.25.
  A generator had played under 10,000 voters, so much of her code was probably not fully compiled. A longer run is not measured.
- **These runs cannot show equal work for the servers.** Real voters overloaded their ten cores, which makes batches larger and adds handshakes. Authorities took 4 and 5% more for lean voters, and replicas about 25% more.
- **Round 1's lean drill collapsed, probably by [B2380](bugs/B2380.md).** It was the machine's first run. So was a drill with lean arithmetic over the real network, which ran out of time. So no change's gain is known by itself.

## The second gain: 2.4 ms, and the aim is still missed

The guess was that her arithmetic and her handshake were left to cut. The profile was flat, and its largest part was **the optimising compiler**.
A generator plays about 15,000 voters in a whole run, and HotSpot optimises a method after 5,000 calls. So it compiled at the peak, and ran slow code until then.

Eight generators ran side by side on a quiet AMD EPYC (family 26), each on one core with `-XX:UseAVX=2`. All nodes were in one JVM on the other cores, over loopback, with no played distance.
Each generator rose to 136 voters a second in 20 s. One voter in 32 was real. The figures are its threads' CPU from 40 to 60 s, after about 4,000 voters, in ms a receipt. Each cell has three runs.

| | all | the lean loop | compilers | all in the first 40 s, in seconds |
|---|---|---|---|---|
| Before | 4.20; 3.23; 3.65 | 1.94; 1.71; 1.79 | 1.42; 0.84; 1.13 | 29; 26; 26 |
| Voters start on their loop, and keys are derived in batches. Each head is now verified | 3.57; 3.22; 3.10 | 1.88; 1.79; 1.65 | 1.08; 0.83; 0.92 | 27; 26; 24 |
| And a turn of 10 ms, not 2 | 3.16; 3.10; 2.91 | 1.67; 1.63; 1.59 | 0.95; 0.96; 0.80 | 26; 24; 23 |
| That, with thresholds times 0.3 | 2.93; 2.64; 2.59 | 1.62; 1.53; 1.52 | 0.76; 0.59; 0.57 | 29; 28; 26 |
| Times 0.1 | 2.85; 2.41; 2.45 | 1.53; 1.51; 1.49 | 0.87; 0.47; 0.54 | 33; 33; 29 |
| **Times 0.1, and less inlining: chosen** | **2.41; 2.37; 2.27** | 1.72; 1.70; 1.62 | 0.23; 0.22; 0.22 | 22; 22; 20 |
| Times 0.1, and no real voter | 2.24; 2.03; 2.11 | 1.59; 1.52; 1.48 | 0.51; 0.39; 0.51 | 26; 26; 24 |
| Only the curve and the ciphers are optimised | 3.13; 2.97; 2.83 | 2.33; 2.19; 2.10 | 0.17; 0.19; 0.15 | 24; 24; 21 |
| Nothing is optimised, so no vectors or intrinsics | 6.93; 7.25; 6.64 | 5.60; 5.79; 5.34 | 0.04; 0.05; 0.05 | 31; 31; 29 |

The turn is now 8 ms. Four later changes are not measured:

- The residue's three fixed bases join its sum of commitments. In a profile their tables took 0.16 ms.
- Lean voters believe the lights that the site has checked. With 500 servers a generator reads 18 files a second, and verified 500 signatures.
- The numbers of an authority's servers are listed once, and not for each voter.
- The young generation is larger.

**Why not 1 ms.** On two-core AVX2 machines, before these changes, the lean loop took 1.8 ms. Her commit was 0.46 of that, and system calls about 0.4. The rest is the product's rules and futures, TLS and HTTP/2, with no part over 0.1.
Real voters took 0.45 more. There the kernel and the machines' tunnel took as much again as Java, for her 35 packets. Fewer packets would be less work for the servers too.
Evaluating several voters' commits together would save about 0.1 ms, by the sums' own cost model. It is not built.

## The servers' work

One set of warm nodes, in one JVM with cores to spare, served 350 voters a second. All were real for 11 s, then one in 32 for 22 s, then all again. The last 7 s of each 11 count.
Bytes and packets are those of the members' connections. CPU leaves out the compilers. There were three runs with no distance, and three at 60 ms.

| for each receipt | all real | one in 32 real | difference |
|---|---|---|---|
| Requests that succeeded | 5.09 | 5.07 | -0.5% |
| Handshakes | 1.12 | 1.08 | -3% |
| Bytes from her; to her | 9,260; 18,300 | 9,090; 18,080 | -2%; -1% |
| Packets, no distance | 32.0 | 34.9 | +9% |
| Packets, 60 ms | 34.3 | 35.6 | +4% |
| Servers' CPU in ms, no distance | 11.3; 11.3; 10.3 | 12.0; 11.7; 11.2 | +6; +4; +8% |
| Servers' CPU in ms, 60 ms | 11.4; 10.8; 10.2 | 12.2; 11.4; 11.0 | +7; +6; +7% |

**Lean voters cost the servers 4 to 8% more CPU, which misses the aim of 5%.** So they do not flatter the servers.
One cause is mended since: she sent her handshake's end and her first request in two packets, where the real client sends one. In one small run with no repeated attempts she then had 31 packets. CPU was not measured again.
Another may be that a generator's real voters gather their steps for 40 ms, and so reach the servers in batches, as browsers would not.

## A backlog's files and memory

| backlog | files for a voter | heap for a voter |
|---|---|---|
| 995 voters for 20 s, and every server silent (`BacklogTest`) | 4.0 | 31 KB |
| 4,800 voters, and every server overloaded | 2.8, and earlier over 3.3 | 37 KB, before a handshake kept only its hash |

Her rules allow one unanswered try for each authority, so seven is the bound. Files run out first: 20,000 hold about 4,500 voters.
Nothing can take that limit away and leave servers the same connections. So a backlog of a million takes 220 generators, a machine may run several, and `drill plan` prints the room.

A generator now holds new voters back while 60% of its files are open, and the report shows that as its own lateness. Those who have come may still need more files than are left.
In one run at 30 voters a second with 400 files, every node stood still for 20 s, and later the generator for 8 s. It was up to 31 s late, and 468 connections found no free file. Nobody was lost, and 1,216 had receipts.
Holding back at a quarter would avoid that, but would spare the servers a backlog that a generator can carry. A backlog of a million has not been run.

## What failed

A heap of timers took a tenth of a loop's time in that backlog, since each voter has several. They are in a wheel now.

A rig with all nodes in one JVM on three busy cores was overloaded at 100 voters a second, so it could not time a generator. It is not kept.
