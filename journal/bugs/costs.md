# What the fixes cost together

Release 0.4.0 (c8146d11) and cbcf9914 ran in turn, three times each, on an otherwise idle machine of 32 shared cores:

```sh
scripts/measure-drill workloads/one-machine-peak.json \
  '.voters = "home" | .reading_s = 5 | .replicas = 7 | .seed = 2702 | steady(800; 45)'
```

Every run cast 37,676 ballots, kept every promise and used no standby slot. It has no faults, and one worker in each replica.
Later fixes are not in it, such as a sync before each saved head (B8).

| in the order of the runs | 0.4.0 | cbcf9914 |
|---|---|---|
| Median wait, ms | 56, 58, 52 | 56, 55, 58 |
| p99, ms | 145, 218, 81 | 117, 105, 256 |
| Authorities' CPU for each ballot, µs | 11,897, 12,300, 11,214 | 12,255, 12,309, 12,350 |
| Replicas' CPU for each ballot, µs | 7,950, 8,197, 7,338 | 8,311, 8,578, 8,617 |

The replicas' CPU rose by 8% at the median, and every new run is above every old one. The p99 follows how long the machine waited for its host's cores,
so these runs show no change in it. [B55](B55.md) has the cost with two workers in each replica.

## A replica's disk and start

Release 0.4.0 and 3289e894 started in turn, four times each, on one folder: a board of one replica, with 102,400 entries of 2,200 bytes. The files were in the system's cache,
there was no archive of classes, and the machine was busy.

| in the order of the runs | 0.4.0 | 3289e894 |
|---|---|---|
| Seconds until it serves a head | 3.7, 3.7, 4.6, 3.9 | 3.8, 4.0, 4.8, 4.0 |
| Seconds until it is healthy | 3.7, 3.8, 4.7, 4.0 | 4.4, 4.6, 5.4, 4.7 |
| The folder, MB | 233.5 | 240.7 |

Health comes 0.6 s after the head, since a worker now reads and checks its 226 MB of bundles first (B56). The 3% more disk is the file `order` (B8).
With several workers in a replica, [B82](B82.md) has the second copies.

## With the later fixes

The first command, on 0.4.0 and 1283acff, in turn. Every run cast 37,676 ballots, kept every promise and used no standby slot.

| in the order of the runs | 0.4.0 | 1283acff |
|---|---|---|
| Median wait, ms | 61, 52, 51 | 54, 52, 51 |
| p99, ms | 154, 87, 79 | 115, 87, 81 |
| Longest wait, ms | 260, 140, 126 | 226, 366, 209 |
| Connections for a member, mean | 1.06, 1.06, 1.06 | 1.10, 1.22, 1.16 |
| Authorities' CPU for each ballot, µs | 12,189, 11,048, 10,714 | 11,596, 11,168, 10,668 |
| Replicas' CPU for each ballot, µs | 8,225, 7,088, 6,869 | 8,176, 7,771, 7,425 |

The replicas' CPU is 10% higher at the median, and members make more connections in every run. The first pair shared its host's cores most.

The same on 0.4.0 and 64f9aa96. Every run cast 37,676 ballots.

| in the order of the runs | 0.4.0 | 64f9aa96 |
|---|---|---|
| Median wait, ms | 53, 52, 51 | 51, 57, 54 |
| p99, ms | 95, 82, 78 | 79, 117, 98 |
| Longest wait, ms | 154, 128, 131 | 120, 492, 211 |
| Connections for a member, mean | 1.06, 1.07, 1.06 | 1.10, 1.12, 1.13 |
| Authorities' CPU for each ballot, µs | 11,527, 11,004, 10,317 | 10,522, 12,059, 11,561 |
| Replicas' CPU for each ballot, µs | 7,765, 7,122, 6,699 | 7,324, 8,571, 8,055 |

The two worse new runs are those that waited longest for their host's cores.

The same on 0.4.0 and 0956f9ad. Every run cast 37,676 ballots, kept every promise and used no standby slot.

| in the order of the runs | 0.4.0 | 0956f9ad |
|---|---|---|
| Median wait, ms | 63, 50, 50 | 51, 50, 49 |
| p99, ms | 268, 77, 80 | 77, 77, 78 |
| Longest wait, ms | 489, 115, 111 | 122, 116, 314 |
| Connections for a member, mean | 1.06, 1.06, 1.06 | 1.09, 1.13, 1.27 |
| Authorities' CPU for each ballot, µs | 12,005, 10,407, 10,264 | 10,535, 10,234, 10,340 |
| Replicas' CPU for each ballot, µs | 8,049, 6,767, 6,619 | 7,394, 7,232, 7,017 |

The first run of 0.4.0 waited 214 s for its host's cores, and no other run over 8 s. The replicas' CPU is 7% higher at the median.

## While sites fail, with the fixes of B751, B752 and B950 to B954

`7191dd6e` and a build with those fixes ran `scripts/measure-drill` in turn, three times each, on an otherwise idle machine of 32 shared cores. Members at home came at 600 a second to 7 authorities and 10 replicas.
One site paused for 15 s, and later three were cut off for 15 s. Every run cast about 59,400 ballots and kept every promise.

| in the order of the runs | before | after |
|---|---|---|
| Healthy p99, ms | 263, 70, 72 | 72, 72, 84 |
| p99 of the worst 5 s, ms | 584, 471, 453 | 435, 467, 467 |
| Authorities' warmed CPU for each ballot, µs | 13,887, 11,991, 12,322 | 11,616, 11,796, 12,324 |
| Replicas' warmed CPU for each ballot, µs | 10,929, 9,296, 9,566 | 9,034, 9,101, 9,452 |

The host took cores from the first run. These runs show no cost.

The same on `7191dd6e` and `357b0ed0`, which has later changes to the line, such as B955's:

| in the order of the runs | before | after |
|---|---|---|
| Healthy p99, ms | 163, 72, 71 | 94, 73, 78 |
| p99 of the worst 5 s, ms | 483, 459, 438 | 490, 452, 457 |
| Authorities' warmed CPU for each ballot, µs | 12,597, 11,756, 11,668 | 12,537, 12,495, 12,925 |
| Replicas' warmed CPU for each ballot, µs | 9,882, 9,109, 9,037 | 9,851, 9,577, 9,839 |

At the median the CPU is 7% and 8% higher. The ranges overlap, and the host took cores from some runs.

## While sites fail, with the fixes of B690, B1060, B1063, B1066, B1270 and B1380

`7191dd6e` and `9f4909f7`, which has those fixes among other changes, ran `scripts/measure-drill` in turn, three times each, on an otherwise idle machine of 32 shared cores. Members at home came at 600 a second to 7 authorities and 10 replicas.
One site paused for 15 s, and later three were cut off for 15 s. Every run cast about 59,400 ballots and kept every promise.

| in the order of the runs | before | after |
|---|---|---|
| Healthy median wait, ms | 46, 47, 45 | 46, 45, 45 |
| Healthy p99, ms | 83, 78, 71 | 71, 69, 70 |
| p99 of the worst 5 s, ms | 463, 479, 473 | 494, 471, 444 |
| Longest wait after the pause began, ms | 469, 392, 385 | 632, 458, 497 |
| Authorities' warmed CPU for each ballot, µs | 12,006, 12,125, 11,433 | 12,174, 11,740, 11,973 |
| Replicas' warmed CPU for each ballot, µs | 9,203, 9,358, 8,852 | 9,287, 9,099, 9,235 |
| Wait for the host's cores, s | 33, 15, 3 | 10, 1, 4 |

At the median, the warmed CPU and the worst 5 s differ by under 1%. The longest wait after the pause is higher in each pair, though the ranges overlap. The healthy p99 is lower, but the host took more from two of the earlier build's runs, so that shows no gain.

The same on `7191dd6e` and `67bd77fe`, with the sites 60 ms apart. Every run cast about 59,300 ballots and kept every promise.

| in the order of the runs | before | after |
|---|---|---|
| Healthy median wait, ms | 336, 331, 332 | 336, 333, 337 |
| Healthy p99, ms | 417, 385, 397 | 430, 412, 433 |
| p99 of the worst 5 s, ms | 796, 784, 789 | 989, 1,003, 979 |
| Longest wait, ms | 1,021, 1,007, 1,000 | 1,299, 1,380, 1,590 |
| Authorities' warmed CPU for each ballot, µs | 13,317, 11,664, 11,356 | 13,015, 12,108, 13,126 |
| Replicas' warmed CPU for each ballot, µs | 11,298, 9,901, 9,652 | 10,891, 10,414, 11,111 |
| Wait for the host's cores, s | 9, 3, 3 | 11, 12, 14 |

The worst 5 s, as three sites are cut off, take about 200 ms longer in every pair. [B690](B690.md) and [B1063](B1063.md) both add round trips, and the runs do not tell them apart.
The median CPU is 12% higher, but the ranges overlap, and the host took more from every later run.

## While sites fail, with the fixes of B1271 and B1520

`7191dd6e` and `4c8fc037` ran the same workload with no distance, in turn, three times each, on an otherwise idle machine of 32 shared cores. Every run cast about 59,400 ballots and kept every promise.

| in the order of the runs | before | after |
|---|---|---|
| Healthy median wait, ms | 55, 46, 45 | 47, 46, 46 |
| Healthy p99, ms | 123, 72, 71 | 76, 70, 71 |
| p99 of the worst 5 s, ms | 537, 461, 463 | 480, 450, 449 |
| Longest wait after three sites were cut off, ms | 583, 548, 528 | 681, 637, 685 |
| Authorities' warmed CPU for each ballot, µs | 13,322, 11,879, 11,847 | 12,178, 11,962, 12,411 |
| Replicas' warmed CPU for each ballot, µs | 10,504, 9,156, 9,142 | 9,196, 9,155, 9,403 |
| Wait for the host's cores, s | 353, 11, 10 | 37, 35, 8 |

The longest wait after the cut is about 100 to 150 ms higher in every pair. The authorities' median CPU is 3% higher, and the ranges overlap. The host took cores from the first run.

## While sites 60 ms apart fail, with the fixes of B1271, B1430, B1500 and B1520

`7191dd6e` and `20856852`, which has those fixes among other changes, ran `scripts/measure-drill` on the same workload with `'.round_trip_ms = 60'`, in turn, three times each, on an otherwise idle machine of 32 shared cores.
Every run cast about 59,300 ballots and kept every promise.

| in the order of the runs | before | after |
|---|---|---|
| Healthy median wait, ms | 366, 328, 331 | 331, 331, 331 |
| Healthy p99, ms | 576, 398, 402 | 415, 433, 408 |
| p99 of the worst 5 s, ms | 797, 788, 784 | 917, 982, 858 |
| Longest wait, ms | 1,174, 1,820, 1,018 | 1,327, 1,169, 1,122 |
| Authorities' warmed CPU for each ballot, µs | 12,714, 11,307, 11,532 | 11,793, 12,148, 12,082 |
| Replicas' warmed CPU for each ballot, µs | 10,642, 9,558, 9,748 | 9,911, 10,160, 10,201 |
| Wait for the host's cores, s | 413, 2, 7 | 5, 2, 7 |

The worst 5 s take 70 to 190 ms longer in each pair, which is no more than before these fixes. The median CPU is 4 to 5% higher, and the ranges overlap.

An earlier comparison, of `180e2c86` and `6817a840`, ran on a busy host, which took 320 to 2,238 s of cores from each run. Every range overlapped, and every promise held.
Its first pair, which lost 1,566 and 2,238 s, cast only 54,647 ballots before and 43,537 after. Those runs do not tell whether the fixes add to a backlog when cores are short.

## The board at the peak, with the fix of B1430

Does a worker's window cap the board? `180e2c86` and `20856852` ran in turn, three times each, on 32 quiet cores: ten replicas of one worker, 60 ms apart, at 9,000 ballots a second.

```sh
h=sites-healthy; scripts/measure-board 1 9000 4 $h $h $h $h $h $h sites-silent $h healthy
```

| in the order of the runs | before | after |
|---|---|---|
| The first phase, from idle and cold: p99, ms | 789, 697, 757 | 810, 982, 756 |
| Healthy p50, ms (median of the second to sixth phase) | 292, 290, 296 | 284, 293, 296 |
| Healthy p99, ms (the same) | 338, 338, 348 | 329, 342, 350 |
| Three replicas silent: p99, ms | 553, 685, 569 | 594, 646, 675 |
| The 4 s after they return: p99, ms | 1,816, 899, 406 | 1,781, 427, 449 |

Every ballot had its receipt, so the window does not cap the board at this rate. No higher rate ran.

## Other fault workloads

`7191dd6e` and `a428fd48` ran these in turn, three times each. Several ran at once on one machine, each on cores of its own, and most were short of CPU. So they show that promises hold, and little of speed.

| workload | cores | rate | every promise held | p99 before, s | p99 after, s |
|---|---|---|---|---|---|
| `amendments`, with liars | 10 | full | 6 of 6 | 35, 34, 35 | 37, 34, 35 |
| `sections`, with a liar | 10 | full | 6 of 6 | 28, 21, 20 | 23, 26, 26 |
| `one-machine-faults`, with liars | 10 | a quarter | 6 of 6 | 7.5, 9.5, 3.7 | 6.1, 7.1, 6.6 |
| `rig-silent-and-slow` | 9 | full | 6 of 6 | 0.59, 0.57, 0.54 | 0.63, 0.68, 0.70 |
| `bad-disks` | 3 | full | 6 of 6 | 15, 16, 17 | 17, 16, 19 |
| Replicas are killed together, on a board of seven | 9 | 217 a second | 6 of 6 | 22, 22, 20 | 20, 23, 23 |
| `rig-lies` | 10 | full | no verdict | | |

`rig-lies` had 430 s, which was too little: all six runs were stopped before their reports, with over 30,000 receipts where the last line counted them.
`amendments` fell so far behind that only 2,783 to 3,046 ballots were cast by its deadline before, and 1,815 to 2,880 after, of about 15,000 arrivals.
Two medians are higher in every later run: `rig-silent-and-slow`'s, 85 to 96 ms against 125 to 134, and `bad-disks`', 5.3 to 6.1 s against 6.6 to 7.1.

## The desk's search

Each search now waits for its line of the log to reach the disk. `scripts/measure-desk 100000` ran three times on `a428fd48`. Its 50 clerks, the desk and seven nodes shared 3 cores, and drills shared the disk.

| in the order of the runs | how many a second | p99, ms |
|---|---|---|
| By id | 244, 203, 187 | 463, 566, 639 |
| By name | 281, 229, 223 | 331, 460, 426 |
| By e-mail address | 288, 267, 242 | 305, 342, 465 |
| By street and town | 303, 261, 203 | 304, 340, 470 |
| Open, replace and mail | 30, 29, 29 | 3,613, 3,834, 3,715 |

The sync's own cost is not known. On `7191dd6e` the benchmark stopped at an unexpected page in every run, before its first figure, and the cause was not found.

## While sites 60 ms apart fail, with the fix of B1522

`7191dd6e` and `6447b351`, which has that fix and those above, ran the same sites' failures with `'.round_trip_ms = 60'`, in turn, three times each, on 32 shared cores. Every run cast about 59,300 ballots and kept every promise.

| in the order of the runs | before | after |
|---|---|---|
| Healthy median wait, ms | 742, 442, 334 | 442, 347, 336 |
| Healthy p99, ms | 2,540, 737, 418 | 784, 902, 422 |
| p99 of the worst 5 s, ms | 4,273, 830, 794 | 1,211, 1,122, 965 |
| Authorities' warmed CPU for each ballot, µs | 14,880, 13,933, 12,014 | 14,282, 12,121, 13,476 |
| Replicas' warmed CPU for each ballot, µs | 11,756, 11,862, 10,404 | 12,060, 10,416, 11,236 |
| Wait for the host's cores, s | 1,096, 567, 4 | 674, 222, 7 |

Every range overlaps, and only the last pair had a quiet host. In it the healthy wait is the same, the worst 5 s take 170 ms longer, and the authorities' and replicas' CPU is 12% and 8% higher. One pair does not show that B1522's fix causes that.
