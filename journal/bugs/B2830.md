# B2830: A load generator whose real voters outrun its CPU collapses

State: fixed

- **Found by:** [run I](../earlier-runs-at-the-peak.md#at-the-targets-size) of `kestrel-rough-evening`, whose 32 generators each played 280 voters a second on four cores.
- **How it showed:** Seven fell 21 to 146 s behind or worse, with up to 8.9 connections a visit. One never ended, so the run had no verdict.
- **Cause:** We took its voters for lean. But the workload has a lie, so all were real, and [B2380](B2380.md)'s fix covers only lean ones.
  Real voters came on time however far behind their loops and their arithmetic were. They took that delay for silent servers, and added tries, which cost more handshakes and sessions.
  Also, a reloader's 20 s ran from when she was due to press Cast. One who was 100 s late reloaded five times at once.
- **Fix:** `Pace` plays the schedule in *rounds* of 50 ms or more. A round ends when every loop has turned, and the arithmetic has taken up all that it had. The schedule may then go 100 ms further, or as far as eight real voters if that is more.
  It may be 500 ms ahead of the clock, so a generator that keeps up never meets it. A reloader counts from her real press. Her wait still counts from when she was due, and the report shows the lateness.
- **Test:** `PaceTest`, for the rule. The collapse itself is a matter of timing, so it is measured below.

## Measured

Seven authorities and four replicas ran warm in one JVM, on two cores of a busy Intel Xeon with AVX-512. One generator had a third core, and was told that it had four.
Voters were 60 ms away, read for 5 s, and had 18 questions. Three in ten were reloaders. From 15 s on, the generator was stopped for a part of every 100 ms, as `scripts/measure-starved` does.
Each row is one run. The lights were often quiet, so many said hello, which takes a connection.

| voters a second, and their part of the core | build | receipts a second while starved | most who were inside | connections a visit | with the whole core again |
|---|---|---|---|---|---|
| 80 real, 30% | before | 9 | 3,657 | stopped | 14 a second, with nobody new coming |
| | **after** | 57 | 559 | 1.8 | 139 a second |
| | strides of 200 ms | 43 | 667 | 2.4 | 163 a second |
| 80 real, 10% | **after** | 18 | 496 | stopped | 152 a second |
| | strides of 200 ms | 14 | 660 | stopped | 106 a second |
| 120 lean, 12% | before | 86 | 1,293 | 1.6 | all at once |
| | strides of 100 ms | 61 | 1,220 | 1.4 | 298 a second |
| | strides by real voters alone, **as now** | 96 | 1,165 | 1.5 | all at once |

So a generator's rate now follows its CPU. The last row's stride was twice today's, at 4.3 s. The fix has not run on many machines yet, and its two changes were not measured apart.

## What was not chosen

- **Holding back only arrivals.** A voter's work comes 10 s or more after she does, so the brake would act that much too late. Her later steps wait for the same rounds.
- **A limit on voters in flight.** Slow servers would then slow the generator, which would spare them the backlog.
- **One stride for lean and real voters.** A round takes a waking of each loop, so a generator that runs in short bursts made too few of them. That cost lean voters a third of their rate.
- **Lean voters in drills with lies.** They check too little to catch a liar.

## What remains

A late generator catches up at twice its rate or more, which the servers feel. And while it is late they get less than the workload says. So a run with late generators gives a verdict on the promises, but no clean figure for waits.
