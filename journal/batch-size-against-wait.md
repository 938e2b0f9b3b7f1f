# Batch size against wait

Under load a replica makes a batch, and the board a round, at most once in each pace. Every batch costs messages, syncs
and signatures at all replicas, however few ballots it holds. A slower pace shares that cost among more ballots, and
adds waiting at each step.

## Figures

Commit 21494be on a quiet 32-core machine (AMD EPYC, AVX2 only), 7 replicas, three runs each. The rate is 1,500 voters
a second, because [this machine cannot carry 3,000](one-machine-limit.md). Every promise held in each run.

```sh
JAVA_OPTS=-Dquorate.pace.ms=20 scripts/measure-drill workloads/one-machine-peak.json 'steady(1500; 15)'
```

| pace | p50, ms | p99, ms | CPU a ballot, all replicas together |
|---|---|---|---|
| 5 ms | 1,021, 474, 635 | 4,153, 1,325, 2,705 | 9.0–9.5 ms |
| 10 ms | 532, 374, 366 | 2,050, 1,143, 1,435 | 8.6–8.8 ms |
| 20 ms | 847, 289, 194 | 4,489, 1,049, 600 | 7.9–8.4 ms |
| 40 ms | 203, 196, 184 | 366, 314, 277 | 6.1–6.5 ms |

Other tenants of the host took some CPU during the first run at 5 and at 20 ms. The authorities used 7.6–8.4 ms a
ballot and the voters 3.9–4.4 ms, whatever the pace. Batch sizes were not recorded, and no pace above 40 ms was tried.

## The choice

Where cores are short, the slowest pace waits least: the CPU that it frees shortens every queue by more than the pace
adds. With more room the order turns round. The median was 111–113 ms at 1,000 a second with a pace of 10 ms
(75b8cc9), and 171–178 ms at 1,200 a second with 40 ms (a89bc2f).

So a replica's default stays 10 ms, and a drill whose nodes crowd one machine uses 40 ms. A pace that follows the
replica's own CPU use would need no setting; it has not been built.
