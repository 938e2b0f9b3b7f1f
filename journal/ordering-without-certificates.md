# Ordering without certificates

A batch goes to the peers, their acks come back, and the certificate goes to the leader: three hops before a proposal.
A leader could propose the batch as soon as its own worker holds it, and each vote could stand for an ack. That was
built in 4cdab56, measured, and taken out again in d22f676.

## The design

- A worker tells its sequencer when it has stored a batch. A leader proposes such batches bare.
- A replica votes once it holds every bare batch of the block, or has a certificate for it. Certificates are still
  gathered, so a replica that missed a batch is not stuck.
- Nobody chooses the voters, so 2f + 1 replicas, picked by the digest, must verify each batch.
- A leader stops taking bare batches from an origin whose batch was neither committed nor certified in 300 ms.

## Figures

A quiet 32-core AMD EPYC with AVX2 only, one run each. Cells are CPU a ballot in ms, then p50 and p99 in ms, leaving out each phase's first 2 s.

```sh
scripts/measure-board 1 2500 5 healthy healthy healthy silent slow far
```

| | bare batches | certificates (1c5e35e) |
|---|---|---|
| 2,500/s, healthy | 4.0; 30, 48 | 2.8; 35, 51 |
| three replicas silent | 3.2; 32, 50 | 2.6; 37, 51 |
| three replicas 50 ms slow | 4.9; 37, 70 | 3.4; 38, 52 |
| everything 30 ms late | 3.1; 285, 336 | 2.1; 345, 400 |
| 9,000/s, healthy | 3.1; 193, 570 | 2.4; 56, 112 |

The second column also has a wider rota step (2,000 a second against 1,500) and longer runs of verification. In the
simulator, where arithmetic is free, the healthy p99 was 12 ms against 19. Under the four costliest lies it was 39 to 52 ms for
both.

## The choice

Bare batches save the two hops that they should: 5 ms nearby, and 60 ms between distant sites. They cost 40% more CPU,
and at the peak that costs more wait than it saves. A lying origin can also show a batch to the leader alone, and so waste an
honest leader's round, once for each leader; that was not measured.

A board whose sites are far apart and which has cores to spare would gain. Switching by the measured delay is possible, but
would make two paths on which safety rests.
