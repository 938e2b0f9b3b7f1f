# A voter for a millisecond

**The problem.** A played voter cost 3.6 to 7.1 ms, as much as all the servers together. On 1,000 machines, 220 generators must play 136 voters a second each, on one core. The aim is 1 ms.
[Earlier work](cheaper-generators.md) kept the real client, and its profile had no large part left.

## What changed

In a throwaway election she needs no secrets. So 31 voters in 32 are *lean*, from 200 voters a second. All of it is in `lab.drill.lean`.

| change | why a server should do as much as before |
|---|---|
| Her ML-KEM keys have a secret of zero, so decapsulating is reading 256 digits and one hash | Encapsulating takes constant time. Each of 256 keys has its own matrix |
| Her Diffie-Hellman keys and her signatures' nonces are 1, and her proof's nonces are 0 | Sealers work in constant time, and replicas on values that the sealer has made random |
| She verifies no signature | A server cannot tell. The drill checks each receipt's head against the record |
| Her steps run at once on her loop, with no batcher | The same |
| A TLS 1.3 client of its own plays the same trick | It offers the real client's key shares, which `LeanNetworkTest` checks |
| An HTTP/2 client of its own, on loops that turn every 2 ms | It sends the real client's frames, and leaves handshakes as Chromium does |

She runs the rules of `voter.visit`, and `voter.casting` makes her requests. The product has only the interface `StandIn`, and nothing that implements it.
`EscrowProver.finishUnchecked` is gone, so the product has no way left to skip her last check.

A prototype measured her arithmetic alone, in batches of 18: 380 µs in place of 1,570, or 460 in place of 1,920 with three authorities absent. Masks, sealing and verifying took 0.95 to 1.04 of their time.

## The gain: the aim is missed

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
- **Equal work for the servers is not shown.** Real voters overloaded their ten cores, which makes batches larger and adds handshakes. Authorities took 4 and 5% more for lean voters, and replicas about 25% more.
  Compare again with cores to spare.
- **Round 1's lean drill collapsed, probably by [B2380](bugs/B2380.md).** It was the machine's first run. So was a drill with lean arithmetic over the real network, which ran out of time. So no change's gain is known by itself.

## A backlog's files and memory

| backlog | files for a voter | heap for a voter |
|---|---|---|
| 995 voters for 20 s, and every server silent (`BacklogTest`) | 4.0 | 31 KB |
| 4,800 voters, and every server overloaded | 2.8, and earlier over 3.3 | 37 KB, before a handshake kept only its hash |

Her rules allow one unanswered try for each authority, so seven is the bound. Files run out first: 20,000 hold about 4,500 voters.
Nothing can take that limit away and leave servers the same connections. So a backlog of a million takes 220 generators, a machine may run several, and `drill plan` prints the room.

## What failed

A heap of timers took a tenth of a loop's time in that backlog, since each voter has several. They are in a wheel now.

A rig with all nodes in one JVM on three busy cores was overloaded at 100 voters a second, so it could not time a generator. It is not kept.
