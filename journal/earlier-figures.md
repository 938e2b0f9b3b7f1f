# Figures of earlier releases and builds

[Performance](../docs/performance.md) has the current figures, and says what a wait and warmed CPU are. Each heading here names its release.
*One machine* had 32 virtual cores of an AMD EPYC with AVX-512, on a shared host, unless the text says otherwise. *The fleet* is that page's separate machines.
A wait is given as p50 / p99 in ms. In 0.4.0's runs on the fleet every JVM started cold, and the same machines' speed moved by up to a third between runs.
Those ran on commits shortly before 0.4.0, the last of which changed only [her budget](her-budget.md).

## The peak and a rough evening (before 0.7.0)

These are [runs H, B and I](earlier-runs-at-the-peak.md), on older cores with AVX-512. Every promise held in H and B.

| `kestrel-sites-fail` on 221 cores | |
|---|---|
| Ballots | 1,724,528 |
| Healthy wait | 386 / 977, with the ramp |
| One site cut off: p99 in the first 5 s, and afterwards | 836 and 701 |
| Three cut off: the same | 1,617 and 899 |
| p99 of the worst 5 s; the longest wait | 1.9 s, in the ramp; 4.1 s |
| Connections for a member, mean | 1.7 |
| Warmed CPU of authorities' servers, replicas and counters, ms | 5.2, 2.3, 0.6 |
| From the close to the tally | 4.8 s |

`kestrel-rough-evening` on 128 cores is [in that page's table](earlier-runs-at-the-peak.md#the-rough-evening).

**`kestrel-rough-evening` on 221 older cores missed the targets for waits, and did not finish.** Seven of its 32 generators fell far behind, and some of their voters waited over six minutes.
It was stopped with one still behind, so it has no tally and no verdict on the promises. The table is of the other 25 generators, so it flatters the run. Its waits are from every fourth attempt. [The journal](earlier-runs-at-the-peak.md#at-the-targets-size) has the rest.

| what | target | 25 of 32 generators |
|---|---|---|
| Calm wait, from 50 to 70 s | 330 / 400 | 393 / 1,168 |
| p99 of the worst 5 s; the longest wait in the sample | 1 s; 5 s | **5.1 s; 19 s** |
| Connections for a visit | 1.1 | **1.6** |

## The peak on many machines (0.6.0)

`kestrel-sites-fail`: members at home cast 9,000 ballots a second, with round trips of 60 ms that the drill plays. One site is cut off for 25 s, and later three. Each column is one run on the fleet with AVX-512 and `--warm-up`, and every promise held in each.
The 128 cores are the servers of `kestrel-evening.hosts`, and the 221 those of `kestrel-sites-fail.hosts`. Generators were short of CPU for some seconds, which counts as wait.
The rows for faults count receipts only. No two columns shared machines. [The journal](sites-fail-on-many-machines.md#before-release-060) has the commits and what bounds each miss.

| what | target | 0.6.0, 128 older cores | 0.6.0, 128 newer cores | 0.6.0, 221 older cores |
|---|---|---|---|---|
| Ballots | | 1,584,164 | 1,723,697 | 1,723,557 |
| Healthy wait | 330 / 400 | 494 / 7,000, with the backlog after the faults | 381 / 620 | 366 / 735 |
| One site cut off: p99 in the first 5 s, and afterwards | 500 | 1,135 and 1,206 | 799 and 728 | 899 and 745 |
| Three cut off: the same | 1,000 | 27,463 and 41,143 | 1,955 and 1,371 | 1,272 and 846 |
| p99 of the worst 5 s | 1 s | **52 s** | **2.0 s** | **1.3 s** |
| Longest wait | 5 s | 61 s | 12.3 s | 3.3 s |
| Cast over 2 s before the drill's close, and refused | | 124,940 | 0 | 0 |
| Connections for a member, mean | | 2.9 | 1.3 | 1.3 |
| Warmed CPU of authorities' servers, replicas and counters, ms | | 5.4, 2.2, 1.1 | 3.8, 1.7, 0.9 | 5.1, 2.2, 1.1 |
| From the close to the tally | | 12 s | 2.9 s | 7.1 s |

<img src="../docs/images/evening-0.6.0-221-cores.svg" alt="With 0.6.0 on 221 older cores the median stays near 0.4 s, and the p99 stays under 1.5 s while one site fails and then three">

<img src="../docs/images/evening-0.6.0-128-cores.svg" alt="On 128 older cores the p99 rises to 45 s when three sites fail, and the backlog lasts until the close">

A second run on 128 older cores also fell behind with three sites down, to about 5,100 receipts a second. Its report was not saved, so it has no waits and no verdict.
Without AVX-512, an earlier build on 128 cores was full at 7,900 a second, before any fault.

One smaller run, of an earlier build, had real delays of 60 ms, packets of 1,500 bytes, 0.1% loss and real partitions, with BBR. At 1,500 a second, with 226,414 ballots, a usual healthy second gave 345 / 490.
With three sites cut off the worst 5 s gave 650 / 1,413, though there was CPU to spare. [The journal](sites-fail-on-many-machines.md#a-real-network) has its method.

## Past capacity on the fleet (0.6.0)

One run on the fleet's older processors, with 0.6.0's door, gave each authority one server of four cores. It was `kestrel-sites-fail` with no fault, 8 s of reading, and a rate that rose to 6,000 a second in 100 s and stayed there for 70 s.
Receipts reached 4,475 a second, and then fell to 79% of that over the last 40 s, and 74% in the worst 5 s. The target is 90% ([B671](bugs/B671.md)).
It took 516,387 ballots, and the drill's close refused 157,015 members who had cast over 2 s before.

## Far sites fail, on one machine (0.6.0)

`./quorate drill workloads/far-sites-fail.json --out far-run`, and then `scripts/show-drill far-run`, on 32 virtual cores of an AMD EPYC. Members at home cast 600 ballots a second, with round trips of 60 ms.
One in 20 is *hasty*: she reviews for under a second. One site pauses for 15 s, and later three are cut off for 15 s. In each run one or two generators were short of CPU for 1 to 4 s.
[The journal](version-3-against-0.5.0.md#sites-fail-60-ms-apart-the-later-changes) has the commit, and older commits' runs. Their longest waits do not compare with these, since [B682](bugs/B682.md) and [B683](bugs/B683.md) changed how drills measure them.

| what | first run | second run | third run |
|---|---|---|---|
| Ballots | 59,374 | 59,383 | 59,367 |
| Healthy wait | 336 / 615 | 333 / 597 | 345 / 633 |
| One site paused: p99 in the first 5 s, and afterwards | 665 and 603 | 661 and 617 | 724 and 617 |
| Three cut off: the same | 820 and 771 | 814 and 773 | 824 and 748 |
| p99 of the worst 5 s: all, the hasty, the others | 839, 1,277, 790 | 827, 1,231, 784 | 884, 1,050, 808 |
| Longest wait, without repeats and malformed ballots | 1.4 s | 1.3 s | 1.4 s |
| Cast before the close, and refused; none over 2 s before | 19 | 10 | 26 |
| Connections for a member: mean and most | 1.27 and 10 | 1.27 and 9 | 1.27 and 10 |
| CPU of authorities and replicas, ms | 14.1, 13.0 | 13.5, 12.4 | 15.1, 14.3 |
| Warmed CPU of authorities and replicas, ms | 12.8, 10.8 | 11.1, 9.2 | 12.5, 10.5 |
| CPU seconds that the host took | 23 | 2 | 3 |

The hasty set the healthy p99. In [three shorter runs with no fault](the-slowest-in-a-hundred.md#60-ms-apart), theirs was 674 to 696 ms, and the others waited 343 / 410, 337 / 393 and 333 / 387.

## 0.6.0 against 0.5.0

The two ran in turn, three times each, on 32 virtual cores of an AMD EPYC. Members at home cast 600 ballots a second, about 59,400 in a run. One site pauses for 15 s, and later three are cut off for 15 s.
The rows for faults count members who cast once, to any answer. Generators were short of CPU for some seconds in all runs. [The journal](version-3-against-0.5.0.md#sites-fail-with-no-distance-for-the-release) has each run and the commits.

```sh
jq 'del(.round_trip_ms, .hasty_share) | .seed = 61' workloads/far-sites-fail.json > sites-fail.json
./quorate drill sites-fail.json --out sites-run
```

| median, and range | 0.5.0 | 0.6.0 |
|---|---|---|
| Healthy p50, ms | 48 (48 to 50) | 47 (46 to 52) |
| Healthy p99, ms | 75 (73 to 90) | 75 (69 to 106) |
| p99 while one site is paused, ms | 7,405 (7,155 to 7,496) | 357 (355 to 358) |
| p99 while three are cut off, ms | 6,588 (6,481 to 6,758) | 428 (422 to 429) |
| p99 of the worst 5 s, ms | 8,051 (7,797 to 8,060) | 477 (469 to 484) |
| Longest wait, s | 9.1 (9.1 to 10.2) | 0.69 (0.69 to 0.77) |
| Receipts in the worst second | 0 (0 to 1) | 509 (481 to 514) |
| Slots that were not fresh, thousands | 36.2 (36.2 to 36.3) | 37.3 (37.1 to 37.4) |
| CPU of authorities, ms | 11.9 (11.9 to 12.2) | 13.9 (13.3 to 14.7) |
| CPU of replicas, ms | 11.8 (11.8 to 12.5) | 11.9 (11.3 to 12.6) |
| Warmed CPU of authorities, ms | 11.0 (10.9 to 11.3) | 11.9 (11.7 to 12.4) |
| Warmed CPU of replicas, ms | 10.6 (10.5 to 11.3) | 9.3 (9.0 to 9.6) |
| From the close to the tally, s | 0.78 (0.71 to 0.82) | 1.07 (1.00 to 1.12) |
| CPU seconds that the host took | 14 (5 to 16) | 51 (14 to 173) |

The servers use 99% of 0.5.0's CPU when warmed, and 109% over the whole run. The targets were 60% and 75%. The healthy p99 [rises with what the host takes](the-slowest-in-a-hundred.md#with-no-distance).

## Eight times the servers (before 0.6.0)

On machines of one core, cold and with no distance, the rate rose until past capacity. `eight-times` has the larger's machines, and a similar workload. Each size ran once, on an earlier build, and [the journal](a-thousand-machines.md) has two more pairs on other builds.

| servers and workers | ballots | rate up to which the p99 was under 1 s | receipts a second in the best 10 s | CPU of servers, workers and the rest at 56 a second for each server, ms |
|---|---|---|---|---|
| 7 and 10 | 72,402 | about 650 | 679 | 6.6, 4.9, 7.6 |
| 56 and 80 | 525,805 | about 4,000 | 4,510 | 6.4, 8.4, 2.1 |

That is 6.2 times the rate, where the target was 7. [Release 0.7.0's pair](a-full-crowd-and-eight-times.md#e-eight-times-the-servers) ran later.

## Doubling under load (before 0.6.0)

At 800 ballots a second from home, 60 ms apart, every organisation [added](../docs/addresses.md#adding-and-moving-processes) a server or a worker at the same moment. It [ran once](doubling-under-load.md) on the fleet, on an earlier build, with 130,831 ballots.

| what | target | measured |
|---|---|---|
| The new servers' share, 10 to 15 s after the notices | half | 47% |
| The new workers' share then, and 5 s later | half | 27% and 39% |
| The p99 of each second | no longer | 0.5 to 0.9 s just before. **Over 1 s for 10 s, and up to 6.9 s.** The longest wait was 11.9 s |

A new server gets its share while it is still compiling. So add machines before the peak.

## Ten million ballots on a roll of 40 million (before 0.6.0)

`forty-million` and its `.hosts` ran [once](forty-million.md#a-live-election), on newer processors: 10,092,406 ballots from booths at 16,000 a second, with no distance. It has four replicas of six workers each, and `QUORATE_NODE_OPTS` gave those heaps of 2,000 MiB.

| what | target | measured |
|---|---|---|
| Healthy wait | | 146 / 286 |
| A worker's peak resident memory | 4 GiB | 2.5 GiB at most |
| A worker's data folder, without the roll's 1.2 GiB | 8 GiB | 7.1 GiB |
| A whole replica is wiped in the last seconds of voting, and is ready again | | 66 s |
| From the close to the tally | | 1.7 s |
| Copying the record, and auditing it on six cores | | 158 s and 190 s |

## Shards, the audit and set-up (0.6.0)

| what | measured | method |
|---|---|---|
| Close to result after 25 s at 30,000 ballots a second | 7.0, 9.4 and 13.1 s. Five shards do not keep up with that rate | [`CounterBenchmark`](counting-at-scale.md#measured): a counter, five shards and two idle servers, each on one busy core, and a mock board |
| An audit of 4.2 million ballots | 27.4, 29.9 and 30.0 s | `quorate audit` on a [`LargeRecord`](audit.md#in-parts) in the page cache; 32 idle cores without AVX-512 |
| Set-up for 40 million: an authority; the organiser | 64 s; 33 s | [`scripts/measure-set-up`](forty-million.md#set-up), three busy cores and a heap of 8 GiB; one run |
| The registrar's `check`, `publish` and `issue` | 72 s, 182 s and 1,026 s, which misses the aim of 10 minutes | the same. A heap of 2 GiB is too little |

## The page on a slow phone (before 0.6.0)

`npm run bench 3` in `web/page`, on four cores of a busy Xeon that also run all 17 nodes: Chromium with four times less CPU, a round trip of 150 ms and 1.6 Mbit/s.
The ballot has 18 questions in 9 lanes. An earlier build ran three times, in turn with release 0.5.0 on version 2. Each figure is the middle one of the three medians, in ms, with 0.5.0's in brackets.

| silent | link to questions | review to seal | Cast to receipt |
|---|---|---|---|
| Nothing | 2,031 (2,025) | 1,047 (1,152) | 682 (644) |
| 1 authority | 2,157 (2,021) | 1,034 (1,117) | 585 (513) |
| 3 authorities and 3 replicas | 1,895 (1,836) | 1,000 (1,134) | 793 (623) |

One release's medians differed by up to 170 ms for the seal, and by up to 440 ms in the other two columns. The sealers already knew who was silent, so none lingered.

## One ballot's arithmetic (0.6.0)

`./quorate bench --absent N`, on one core of an AMD EPYC with AVX2 and no AVX-512. Times are µs, as the median of three runs, which differed by up to four fifths.

| absent authorities | bytes | voter | a mask, at each authority | the seal, at one | verifying |
|---|---|---|---|---|---|
| 0 | 2,878 | 1,891 | 215 | 759 | 143 |
| 1 | 3,438 | 2,382 | 238 | 1,191 | 262 |
| 3 | 3,214 | 2,361 | 230 | 1,496 | 384 |

## Prepared sessions (0.6.0)

[Prepared sessions](../docs/spec/authority-api.md#prepared-sessions) move part of the seal to idle time, and save nothing. These are all servers' µs for a ballot of version 3 on one core of an AMD EPYC with AVX2 and no AVX-512, in batches of 18.
They add up the medians of three runs of `StepBench 26 18 ABSENT`, from lab's test classes.

| | none absent | three absent |
|---|---|---|
| Work that a stock moves | 428 | 448 |
| Work at the peak, with a stock | 1,653 | 1,706 |
| Work at the peak, with an empty stock | 2,081 | 2,154 |
| Verifying once, in runs of 18 and of 3 | 151, 283 | 311, 477 |

## The tally (0.6.0)

`scripts/run-test-program TallyBenchmark 4200000 SECTIONS THREADS` times a counter's arithmetic from the close to the result, for 4.2 million ballots of 18 questions.
It leaves out the network. The machine was busy, and has AVX-512.

| sections | threads | a counter: median and worst of seven | an audit with no file `result`; one run | an audit with it; one run |
|---|---|---|---|---|
| 1 | 4 | 0.53 s, 0.72 s | 2.9 s | 0.10 s |
| 1 | 1 | 1.43 s, 2.23 s | 9.7 s | 0.10 s |
| 300 | 4 | 4.3 s, 4.8 s | 4.5 s | 1.1 s |

A counter's table for the search takes 17 s of one core, spread over its first 70 s. One that has just started takes as long as that audit.

## The help desk (before 0.6.0)

The table is of an earlier format of the register, by `scripts/measure-desk 4200000`: a register with a passphrase, and 50 clerks who never pause. The clerks, the desk and seven nodes shared
13 cores of a busy machine with the mail server, and nobody had voted. It is one run, from before each search waited for its line of the log to reach the disk, and before it tried a name's other spellings. So expect fewer searches a second, and by name far fewer.

| | p99 in ms | how many a second |
|---|---|---|
| Search by id | 22 | 4,587 |
| Search by name | 27 | 3,515 |
| Search by e-mail address | 31 | 2,987 |
| Search by street and town | 34 | 2,761 |
| Open a member, replace her code and mail it | 3,179 | 144 |

One `quorate roll lookup` takes 2 s, with starting and unlocking. `desk prepare` took 25 s on 3 cores to take that list of 417 MB over loopback and check it.

With a passphrase the register of 4.2 million members is 1.4 GB. Changes wait only while `roll backup` copies the file. If that has no passphrase, the command then builds the encrypted copy anew. `roll issue` took 153 s on 3 cores of a busy machine. A new passphrase or a migration builds it again.

## 0.5.0 against 0.4.0

The two ran in turn on one machine, three times each, with no fault and one worker in each replica. [The journal](bugs/costs.md) names the commits: a few fixes are later.

```sh
scripts/measure-drill workloads/one-machine-peak.json \
  '.voters = "home" | .reading_s = 5 | .replicas = 7 | .seed = 2702 | steady(800; 45)'
```

| in the order of the runs | 0.4.0 | 0.5.0 |
|---|---|---|
| Wait | 63 / 268, 50 / 77, 50 / 80 | 51 / 77, 50 / 77, 49 / 78 |
| Connections for a member, mean | 1.06, 1.06, 1.06 | 1.09, 1.13, 1.27 |
| CPU of authorities, ms | 12.0, 10.4, 10.3 | 10.5, 10.2, 10.3 |
| CPU of replicas, ms | 8.0, 6.8, 6.6 | 7.4, 7.2, 7.0 |

| what | before | after | method |
|---|---|---|---|
| A replica's start, until it is healthy | 3.7 to 4.7 s | 4.4 to 5.4 s | 0.4.0 and 0.5.0 in turn, four times each, on one folder of 102,400 entries in the system's cache |
| That folder | 233.5 MB | 240.7 MB | the same |
| The board's CPU with two workers in each replica | 7.2 ms | 8.4 ms | `scripts/measure-board 2 500 8 healthy healthy healthy worker`, before and after siblings kept copies; medians of three |
| Its p99 in the 8 s after one worker of each falls silent | 414 ms | 1,259 ms | the same |

## An evening from home (0.4.0)

`kestrel-evening-third`: 620,000 ballots at up to 3,000 a second, with 25 s of reading, one fault at a time and a close at the peak. Each authority's server has the load that it would have at 9,000 a second.
It ran twice on the fleet, with 52 server cores. The machines were a third slower in the second run, and generators were short of CPU for some seconds in both, which counts as wait.

| what | first run | second run |
|---|---|---|
| Healthy wait | 70 / 145 | 113 / 267 |
| A whole authority is killed: p99 in the first 5 s, and afterwards | 251 and 153 | 1,065 and 667 |
| It comes back: the same | 187 and 150 | 306 and 741 |
| A whole authority pauses: the same | 411 and 161 | 1,218 and 233 |
| A replica is wiped, or isolated: the worst p99 | 200 | 357 |
| Connections for a member: mean and most | 1.12 and 10 | 1.24 and 10 |
| Warmed CPU of authorities' servers, replicas and counters, ms | 3.3, 2.5, 0.9 | 4.4, 3.1, 1.1 |
| From the close to the tally, and to the last waiting member's answer | 0.7 and 42 s | 0.9 and 18 s |

The second run's audit took 25 s on one machine of the fleet.

With round trips of 60 ms between all machines, `cost-from-home`'s servers gave 474 / 684 at 2,700 a second, and `faults-in-turn`'s gave 413 / 524 at 600. Each ran once, for 80 s with 8 s of reading and no fault.

## Faults and lies (0.4.0)

0.6.0 [lingers](../docs/spec/authority-api.md#delivering) for a silent authority, so the first row below would differ: see `paused` under [Simulated](#simulated-before-060).

`faults-in-turn`: 400 a second with 10 replicas, twice on the fleet. The healthy waits were 56 / 110 and 55 / 122, and a member made 1.5 connections on average.

| fault | p99 in its first 5 s | p99 afterwards |
|---|---|---|
| 3 authorities and 3 replicas pause | 685, 701 | 102, 112 |
| The same six are slow by 300 ms | 1,635, 1,594 | 169, 178 |
| 3 sealers spoil the notes that they relay | 866, 119 | 121, 104 |
| 3 authorities falsely report silence | 392, 382 | 103, 83 |
| 3 authorities give bad masks | 121, 90 | 105, 78 |

After 15 s with no quorum, the first receipt came in 0.27 and 0.23 s. After ten minutes it came in 0.26 s. That was one run on six cores of one machine, at 100 a second.

`quorate drill random`, seeds 7009, 8101 and 9301 to 9320, ran from home with 2 s of reading. Each had 14 cold nodes on 8 saturated cores of the fleet, and all kept every promise.
There the first receipt after an outage took 1 to 46 s, and the last answer came 11 to 94 s after the close. On only 4 cores, seeds 9301 and 9316 left 2 and 3 members with no answer two minutes after the close was due, and 9311 none.

## Bursts and backlogs (0.4.0)

A fifth of the waiting members reload every 20 s. The *best rate* is that of the run's best 20 s. *Fair time* is twice what strict order would give, plus 5 s. All ran on the fleet.

| workload | offered for 30 s | best rate | receipts a second in the burst, by 5 s | mean while a backlog lasts | in fair time | connections: mean, most | standby slots |
|---|---|---|---|---|---|---|---|
| `burst-small`: a core for each authority | 8,400 | 2,823 | 1,647 to 2,320 | 2,537 | 79% | 6.9, 20 | 0 |
| | | 2,516 | 1,330 to 1,840 | 1,522 | 76% | 7.9, 22 | 621 |
| `burst-large`: four cores for all seven | 14,000 | 1,277 | 94 to 867 | 870 | 78% | 10.5, 22 | 22,869 |
| `burst-small` at 1,200 a second, with no quorum for 70 s | | 2,193 | | 1,988 | 99.9% | 5.9, 20 | 0 |

In `burst-large` the close falls in a backlog of 380,000, and the last answer came 108 s after it. In the second `burst-small`, about 8,000 members slept for up to a minute while the servers were idle.

## A cold restart (0.4.0)

`scripts/measure-restart 10 16390` restarts 10 replicas and 7 servers, with 4.2 million members and entries, a warm page cache and no counters. On 13 busy cores of one machine the first receipt
came after 9.8 to 11.6 s in three runs, and 17.5 s in one. A replica alone on four cores has its log indexed after 3.7 to 4.1 s.

## Storage, set-up and mail (0.3.0)

All ran on one machine.

| what | measured | method |
|---|---|---|
| Share of a 5 Mbit/s link used by a mirror, a wiped counter and a wiped replica | 96%, 94%, 83–89% | `scripts/measure-storage link 5 32` and `recent 5 14`; one run each |
| Rebuilding a replica of 4.2M entries, 60 ms away | 84 s; 2,280 bytes of disk each | `scripts/measure-storage rebuild 1000 16407`: 1 Gbit/s, random bytes, an idle board; one run |
| Heap for 42M entries, and a restart | 583 MB; 39 s | `JAVA_OPTS=-Xmx1g scripts/measure-storage restart 164063`, with 8-byte entries; one run |
| An authority's table and signature, 4.2M members | 46 s and 9 s | `scripts/measure-set-up`, 4 cores, one run |
| Set-up of 17 organisations and 100,000 members over the network | 19 s | `scripts/measure-mail 100000`; one run |
| 100,000 mails to a local server; 100,000 letters | 28 s; 19 s | the same |
| The second verifier, 100,000 ballots of version 2 | 26, 37 and 42 s, which would be 18 to 29 minutes for 4.2M | a generated record, 32 shared cores |

## Simulated (before 0.6.0)

The rows that begin with `paused`, `sites-fail`, `lie-holds-posts` and `far-healthy` are of members who hedge. The other figures date from an earlier build, or from the release that they name.

`quorate crowd SCENARIO` runs the product's rules with a table of costs and a model of the board, so its figures do not depend on the machine.
With `--small` there are seven one-core servers, and otherwise 21 of four cores. *Capacity* is the table's bound, of which a steady run reaches about 90%.
The table has version 2's costs, and none for escrow. `--with VERSION_2` runs that version's rules.

| scenario, seed 1 | result |
|---|---|
| `evening` | The healthy p99 is 118 ms, and about the same with an authority killed. It is 403 ms in the first 5 s of the pause. |
| `paused --small` | Three authorities fall silent for 35 s. The p99 is 254 ms in the first 5 s, and 118 ms over the rest. |
| `sites-fail sites-fail-no-review --small` | The same with round trips of 60 ms. The p99 is 780 ms in the first 5 s, and then 495 ms. If nobody reviews it is 2.0 s throughout, against 960 ms before the fault. |
| `one-further three-further --small` | Authorities that answer 150 ms after the rest get no escrow slot. |
| `slow-100 slow-250 --small` | With three slow by that many ms, the p99 after 5 s is 209 and 121 ms. |
| `lie-bad-seals lie-holds-commits lie-holds-responds --small` | It is 119 to 137 ms. |
| `lie-holds-posts lie-holds-opens --small` | Three sealers that hold her with beats make it 555 and 119 ms. |
| `far-healthy far-one-paused far-three-paused --small` | With round trips of 60 ms and one hasty member in 20, the p99 of the worst 5 s is 507, 734 and 845 ms. Every fault has such `far-one-` and `far-three-` scenarios, and [the journal](hedging.md) has those that miss 1 s. |
| `burst-3 burst-10 --small` | Receipts are 93% and 92% of capacity while the backlog lasts, and 80% and 76% in its worst 5 s. 83% and 76% are served in fair time, and no slot goes into escrow. |
| `million`, with `JAVA_OPTS=-Xmx30g` (0.5.0) | A backlog of a million drains at 85% of capacity, and 99.8% are served in fair time. |
| `no-quorum-600 four-down-600 --small` | After ten minutes, the first receipt takes 62 and 315 ms. |
| `close-in-backlog deadline-in-backlog --small` | The last answer comes 18 s after an officer's close, and as long after a close at the deadline. |
| `close-three-silent late-close-three-silent --small` | With three authorities silent it comes after 76 s, or 114 s if the close follows 205 s of overload. |
| `far` | With round trips of 60 ms the p99 is 500 ms. |
| `machines-8 machines-64` (0.5.0) | Eight times the servers use 2.65 and 2.66 frames for each ballot. The larger takes 30,000 a second at a p99 of 118 ms, but only assumes that a board can. |
| `doubling --small` | Added servers are in use after 0.1 s, if notices spread at once. |

## Arithmetic and the member list (0.4.0)

With 0.4.0, AVX2 took 1.3 to 1.6 times as long as AVX-512, in `StepBench 25 2` from lab's test classes, with and without `-XX:UseAVX=2`.
Its `quorate roll check` read 4.2 million rows in 8.6 to 9.6 s, over three runs on one machine.
