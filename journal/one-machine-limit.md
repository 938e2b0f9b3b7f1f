# What limits one machine

The aim was 3,000 voters a second with a p99 of 250 ms, with 7 authorities, 7 replicas and all the voters on one
32-core machine. The quiet machine that we had (AMD EPYC, AVX2 only) misses it: it runs out of CPU at 2,000 to 2,600 a
second. A newer one with AVX-512 met it afterwards, at a pace of 40 ms, with p99s of 245, 182 and 177 ms. The rest of
this entry is about the AVX2 machine.

## Figures

```sh
JAVA_OPTS=-Dquorate.pace.ms=20 scripts/measure-drill workloads/one-machine-peak.json 'steady(1000; 15)'
```

CPU is in milliseconds a ballot, for all processes of a role together. Every promise held in each run.

| voters a second | pace, ms | commit | p99 of each run, ms | authorities | replicas | voters |
|---|---|---|---|---|---|---|
| 500 | 20 | 8e298f3 | 347, 311, 211 | 17.9–18.5 | 21.4–22.7 | 7.0–7.5 |
| 1,000 | 10 | 75b8cc9 | 297, 316 | 9.3–9.4 | 13.7 | 5.0 |
| 1,000 | 20 | 8e298f3 | 289, 1,188, 898 | 9.9–11.4 | 11.5–13.4 | 5.1–5.4 |
| 1,500 | 40 | 21494be | 366, 314, 277 | 8.0–8.1 | 6.1–6.5 | 4.4 |
| 2,300 | 40 | 8e298f3 | 11,060, 8,778, 7,984 | 7.2–7.7 | 5.9–6.4 | 3.8–4.2 |
| 3,000, the whole workload | 10 | 75b8cc9 | 32,810 | 5.3 | 4.8 | 3.3 |

- No rate kept the whole run's p99 under 250 ms every time. In these 20 s runs the slowest voters come early: at 500 a
  second, no second of the last ten had a p99 above 155 ms.
- 1,500 a second is the highest rate tried at which throughput kept up. At 2,300, receipts peaked at 2,009–2,139 a
  second, and in the whole workload at 2,584.
- The runs of 8e298f3 lost more CPU to the host's other tenants than most others. That commit was not run in turn with
  the earlier ones, so its worse waits at 1,000 a second may come from the host or from the code.

## Where the CPU goes

`quorate bench` puts the arithmetic of one ballot on this machine at about 5 ms: 2.7 at the authorities (a seal, seven
masks, seven verifications), 0.95 at the replicas and 1.3 for the voter. The drill spends 13 ms at best, and 47 ms at
500 a second, where it keeps about 23 cores busy. So most of the cost does not grow with the ballots. The likely parts
are small batches, a message and a thread's wake-up for each step, consensus rounds, and 15 JVMs that are still
compiling. These runs were not profiled, so their shares are unknown. A [slower pace](batch-size-against-wait.md)
helped; [fewer verifiers](who-verifies.md) hardly did.

## Against the baseline

On the whole workload, 306a9bf stuck at 43,772 receipts with 171,616 voters waiting, and was stopped at 150 s. 75b8cc9
served all 209,114, the slowest after 71 s. Each ran once. At 1,000 a second the baseline's p99 was 3,614 and 2,246 ms,
against 297 and 316. The baseline's drill does not warm its JVMs first, and that is part of the difference.

## A connection for each voter

With `--connection-per-voter`, at 500 a second (8e298f3, a pace of 20 ms, three runs):

| | shared booths | own connections |
|---|---|---|
| p50, ms | 93–102 | 408–3,427 |
| p99, ms | 211–347 | 1,960–6,652 |
| authorities' CPU, ms a ballot | 17.9–18.5 | 23.9–27.0 |
| replicas' CPU | 21.4–22.7 | 21.7–24.3 |
| voters' CPU | 7.0–7.5 | 13.3–14.8 |

A voter's own connections, to seven authorities and a replica, add 6–11 ms at the servers and 6–7 ms on her side. That
saturated the machine, so the waits show queueing, and are no measure of a handshake's delay. Queues also make batches
larger and cheaper, so the added CPU may be understated.

Alone, a warm server on an AVX-512 machine spends 435 to 560 µs on a new connection with one request, against 8 µs on a shared one. A quarter of the profile was the hybrid
post-quantum key exchange, which guards the masks, and the rest was flat. We found nothing cheap to cut.
