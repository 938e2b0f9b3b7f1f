# A voter for a millisecond

**The problem.** A played voter cost 3.6 to 7.1 ms, as much as all the servers together. On 1,000 machines, 220 generators must play 136 voters a second each, on one core. The aim is 1 ms.
[Earlier work](cheaper-generators.md) kept the real client, and its profile had no large part left.

## What changed

In a throwaway election she needs no secrets. So 31 voters in 32 are *lean*, from 200 voters a second. All of it is in `lab.drill.lean`.

| change | why a server does as much as before |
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
