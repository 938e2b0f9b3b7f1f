# B2380: A load generator that falls behind never recovers, and loses its lean voters

State: fixed

- **Found by:** `kestrel-sites-fail` on 72 machines, whose 40 generators each played 225 voters a second.
- **How it showed:** A third of the generators fell behind before any fault, and ran out of files. 134,398 voters were lost. The host took 50 to 86% of the two worst machines' time, and one loop served all of a machine's lean voters.
- **Cause:** A turn of the loop read each socket once, and 1,024 at most, and then ran every timer that was due. So a voter's alarm rang while her answer lay unread.
  She took that for a silent server and tried another, which made the next turn longer. Old voters fared no better than new ones. With no file left, voters kept idle connections while they needed others.
- **Fix:** Sockets and bytes on their way come first. Voters' timers start all new work, and get only what is left of a turn, the oldest first. With no file left, the longest idle connection gives way.
  A loop now serves 100 voters a second, not 300, if there are cores for that.
- **Tests:** `LoopTest`, and `LeanNetworkTest.withNoFileLeftTheLongestIdleConnectionGivesWay`. Both failed before.

## Measured

`scripts/measure-starved workloads/starved-generator.json OUT RUN_MS` plays 130 voters a second for 40 s. For 30 s the generator has a part of one core.
That delays arrivals too, so up to 4,500 voters come at once afterwards. Each drill had 10 or 12 cores of a quiet AMD EPYC, and was stopped after 78 s. The table has three runs of each.

| voters, and their part of a core | receipts at 45 s, of 5,198 | handshakes a visit |
|---|---|---|
| Lean, 8%, before | 405; 425; 512 | stopped; 7.6; 7.0 |
| Lean, 8%, after | 5,168; 4,430; 5,167 | 1.2; 1.3; 1.3 |
| Lean, 25%, before | 396; 502; 518 | stopped; stopped; 8.9 |
| Lean, 25%, after | 5,167; 5,168; 5,169 | 1.3; 1.5; 1.3 |
| All real, 25%, six runs | 632 to 3,930 | 3.4 to 6.5 |

On busy cores, where the servers were overloaded too, one run of 80 voters a second lost 3,900 of 4,022 before, and one lost none after.
With 900 files, a run at 60 a second found none free 357 times, and lost nobody.
The changes were not measured apart, and the fix has not run on many machines.

## What remains

A generator's real voters share Netty's loops, which have no such order. In the table they make the same needless tries, and they finished in every run. [B2830](B2830.md) mends that.
A member's device serves her alone, so other voters cannot delay its timers. The rules in `voter.visit` are unchanged.
