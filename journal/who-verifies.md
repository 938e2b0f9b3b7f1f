# Who verifies a batch

Every replica verifies every ballot before it signs for the batch. Safety needs only one honest verifier, so f + 1
would do: 3 of 7, or 4 of 10. Both were built and measured, and every replica still verifies.

## The alternative

Commit 2156a0b holds it, and a89bc2f reverts it.

- The origin names itself and f others in the signed header, in rotation. The rest only store and sign.
- A certificate needs a quorum that includes all who were named. Closes and openings are still judged by everyone.
- If a named replica fails, or lags 100 ms behind the quorum, the origin avoids it for 5 s and sends the ballots again
  as a new batch, since the set is part of what was signed.

## Figures

A quiet 32-core machine (AMD EPYC, AVX2 only), 7 replicas, 1,200 voters a second. Ranges are over three alternating
runs, and every promise held in each.

```sh
JAVA_OPTS=-Dquorate.pace.ms=40 scripts/measure-drill workloads/one-machine-peak.json 'steady(1200; 32) | .faults = [
  {at_s: 14, kind: "pause", target: "replica:3", for_s: 4}, {at_s: 27, kind: "kill", target: "replica:5"}]'
```

| | every replica | f + 1 |
|---|---|---|
| CPU a ballot, all replicas together | 6.44–6.80 ms | 5.93–6.03 ms |
| p50, whole run | 171–178 ms | 165–169 ms |
| p99, healthy | 256–295 ms | 264–270 ms |
| p99, 10 s after the pause began | 507–806 ms | 419–594 ms |
| p99, 10 s after the kill | 261–300 ms | 264–301 ms |

## The choice

The alternative saves 10% of the replicas' CPU, which is 3% of the machine's. That is about what four verifications of
135 µs predict: a replica spends far more on moving, storing and ordering a ballot than on verifying it. Its median
wait is a few milliseconds lower, and all the p99 ranges overlap. Waiting for named replicas did no harm that these
runs could show.

The saving does not pay for what it gives up:

- Today a certificate waits for the fastest quorum. With named verifiers, a lying replica that answers just inside the
  100 ms slows every batch that names it, and is never replaced. This was not measured.
- That time limit needs tuning for distant sites, and each expiry sends the batch again.
- A lying origin can make replicas store bytes that nobody has verified.

At 9,000 ballots a second and 10 replicas, the same arithmetic gives a saving of about 7 AVX2 cores. That is an
estimate. Look again if verification becomes most of a replica's cost.
