# A thousand machines, with the new front door

The aim is 30,000 ballots a second from home on 1,000 machines of one or two cores, with a p99 under 1 s while a site fails. Such a run costs hundreds of core-hours, so smaller ones came first.
[The earlier attempt](a-thousand-machines.md) stopped at 310 machines.

**The thousand has still not run, since the pool gave 500 at most.** [Those carried 15,000 a second](#t-half-of-the-thousand), with a p99 of 930 ms in the worst 5 s. The board and the generators missed their aims for CPU.

## The questions

Each was written before its run. Each ran once, with sites 60 ms apart, and kept every promise. The processors were whatever the pool gave.

| run | question | machines | commit | EPYC family |
|---|---|---|---|---|
| R1 | What does one server carry on one core, and on two? How long do set-up and the check take for a roll of three million? | 104, with a tenth of the servers and workers | b4e4b8e9 | 25, AVX2 |
| B1 | Do the board and the counters carry 30,000 a second from 500 sealers, on machines of one or two cores, while a site fails? What grows with the rate that R1 could not show: following the log, a sequencer's feeds, pings, and counting? | 224, with ready-made ballots | 19787729 | 26, AVX-512 |
| R2 | With the cheaper sealer and generator, does each machine carry its part of 30,000 a second with a p99 under 1 s? Do servers need two cores for that? Does compiling earlier help them? | Two elections side by side, each a twelfth of the thousand | ee93cd93 | 25, AVX-512 |
| T | [Does the whole system meet the aim?](#t-half-of-the-thousand) | 500, at half the rate | ad9640c9 | 26, AVX-512 |

## R1: one core is not enough with AVX2

347,606 ballots, with 5 s of reading. Of 49 servers, seven had two cores. Each replica had two workers of one core, and 16 generators had two cores.

| ballots a second | for each server | p50 / p99, ms | a server of one core: busy; Java's cores | of two | a worker, median and p90 | a generator |
|---|---|---|---|---|---|---|
| 2,000 | 41 | 566 / 1,211 | 78%; 0.45 | 41%; 0.49 | 76%; 97% | 45% |
| 2,500 | 51 | 766 / 2,520 | 88%; 0.47 | 45%; 0.53 | 84%; 96% | 50% |
| 3,000, in a backlog | | 2,570 / 10,986 | 96%; 0.48 | 77%; 0.92 | 91%; 96% | 66% |

- **Java gets 0.48 of a core at most.** The kernel, the tunnel and the host take the rest. Two cores carry twice what one does, and no more.
- **The design's layout was too small by half.** It gave a server 69 a second with a site down, and a worker 0.34 cores.
- **Workers on duty were full at 300 to 360 a second,** where a replica planned 500 for each core.
- **The compiler still took 0.08 of a server's core after four minutes,** since a method that runs once a ballot is not hot before then.

## B1: the board carries 30,000 a second

`thousand-board`, with 1,556,924 ballots. Each replica had 18 workers, of two cores in eight replicas and of one in the other two. Posters began at 8,000 a second on new connections, and the first 6 s had a p99 of up to 4.9 s.

| | healthy | a site cut off |
|---|---|---|
| Receipts a second | 30,100 | 30,105 |
| A post's p50 / p99, ms | 391 / 646 | 418 / 1,111. The first three seconds had 1,760, 1,169 and 1,314 |
| Workers of two cores, busy: median; p90 | 58%; 79% | 58%; 82% |
| Workers of one core | 100% | 100% |
| Sequencers of two cores: median; busiest | 62%; 79% | 60%; 76% |
| CPU a ballot when healthy, ms: workers; sequencers; counters and shards | 3.7; 0.22; 0.36 | |

The tally took 5.6 s. So the board takes 3.9 ms a ballot, and the aim was 2.5. About a quarter of a profiled worker was the compiler.

- **Each replica moves a ballot 3.4 times.** A worker took in 39 Mbit/s of batches. One that was off duty sent 125 to 160: by the code, 39 as copies to a sibling, 60 for bundles and 27 to counters.
- **Workers of one core could not even store and follow.** Their heaps filled, and they paused for up to 23% of the time. Late workers stood in for late siblings 3,141 times, which added to their load. The other eight replicas hid it.
- **Following the whole log is cheap,** at 0.05 to 0.07 of a worker's core. We had expected it to be the term that grows.
- **Sequencers are the next limit.** Each sent its workers 225 Mbit/s of feeds, and encoded the feed again for each worker. They cannot be spread over machines, so 100,000 a second needs about six cores for each, or feeds that pass from worker to worker.

## R2: servers need two cores

Both elections played `thousand-machines` at a twelfth of its rate, 2,500 a second, with about 206,000 ballots each. Each replica had one worker of two cores, so it had none of B1's traffic between siblings.

| | 35 servers of two cores, 30 generators of one | 42 servers of one core, 24 generators of one |
|---|---|---|
| Ballots a second for a server; for a generator | 71; 83 | 60; 104 |
| Healthy, p50 / p99 in ms | 434 / 861 | 586 / 10,859 |
| A site cut off | 502 / 1,011 | 1,048 / 11,450 |
| The worst 5 s, p99; the longest wait | 1,072; 2,342 | 14,878; 33,225 |
| The median server, busy: healthy; a site cut off | 49%; 49% | 93%; 99% |
| The median generator, healthy | 62% | 86% |
| Handshakes a visit | 1.14 | 1.72 |

- **With two cores the p99 misses 1 s by 7%, in the outage.** The slowest 1% spent about 850 ms at the board, whose busiest machines were 95% busy and lost up to 46% to their hosts.
- **One core fails twice over.** Servers were full, and so were generators at 104 a second. One generator lost 58% to its host, and its voters were all of the slowest 1%. So that column's waits overstate the servers' part.
- **Compiling earlier saved servers 6 to 11% of Java's CPU,** by the medians of half of them against the other half, in three windows of each election. The options were `-XX:InlineSmallCode=500 -XX:FreqInlineSize=120 -XX:Tier4InvocationThreshold=1000 -XX:Tier4MinInvocationThreshold=200 -XX:Tier4CompileThreshold=3000`.
  They suit only a short run, so the launcher does not use them. Half of the servers in the table had them.

## The layout

`thousand-machines.hosts` has 1,616 cores, where the design had 1,010. It is worked out for R2's processors, and has not run. T had a layout of its own.

| | machines | each takes a second | why |
|---|---|---|---|
| Servers of two cores | 336 | 89 ballots, or 104 with a site down | They were half idle at 71 |
| Workers of two cores | 250 | The batches of three origins at most | With 18 a replica it was four, and the busiest tenth were 79% busy on quicker processors |
| Generators of one core | 383 | 78 voters | They just kept up at 83 |
| Sequencers; counters and shards; the lights | 10; 14; 6 | | |

None of these three runs shows more than 256 machines at once, the lights of more than 49 servers, or sequencers at 30,000 a second on family 25.

## T: half of the thousand

The question, written before the run: do 1,000 machines, generators included, carry 30,000 ballots a second from home with a p99 under 1 s and an exact tally, while one site fails?
If not, which role limits them? What do the board and a generator spend on a ballot at that size?
The smaller runs cannot say: none had more than 224 machines, or 30,000 a second from servers and voters.
We expect the rate and the exact tally, a healthy p99 near 0.9 s, and 1.1 to 1.8 s in the outage's first seconds.

The pool refused more than 500 machines. So the question, again before the run, is its half: do 500 machines carry 15,000 a second, which is the same rate for each machine?

**They do, with an exact tally, and with more than half of their time idle.** Every promise held for 1,236,722 ballots. [Performance](../docs/performance.md#small-machines) has the machines and the command.

- **The layout is roomier than half of the thousand's:** 998 cores, where half is 808. A first 384 machines had been given back when the rest were refused, and some of them lacked AVX-512. So we sized for such processors, and then got the newest.
  A server took 71 ballots a second, where the thousand's takes 89. A generator had two cores, and played 152 members a second.
- **The p99 is under 1 s in every 5 s, but not in every second.** The outage's first four seconds had 846, 908, 1,084 and 901 ms. Hasty members' worst 5 s had 1,141.
- **Two aims for CPU are missed.** The board took 5.3 ms a ballot for an aim of 2.5, and the generators 2.8 for an aim of 1.
- The drill played the distance and the outage inside its processes. Seven machines ran a profiler. The run cost 172 core-hours, and the machines that were given back 34.

### Where the time went

The workload fixes the run's length, so the limits are those of a wait and of a ballot's CPU. [Where the time goes](where-the-time-goes.md#the-table) says how they are counted, and the 1.6 ms is an estimate.
A machine's shares are means over its role. Sending is part of the kernel's share, and so is the kernel's work for the disk.

| | the limit | healthy | site 3 cut off |
|---|---|---|---|
| Seconds of the run | | 40 to 85 for waits; 60 to 85 for the rest | 85 to 105 |
| Receipts a second | 15,000 come, not all for a receipt | 14,833 | 14,820 |
| The typical wait, ms | 240 | 384, or 1.6 times the limit | 405 |
| The slowest 1%; the longest | | 577; 1,321 | 747; 1,826 |
| CPU a receipt without the generators, ms | 1.6 | 11.9, or 7.4 times the limit | 12.4 |
| Of that: servers; workers; sequencers; counters and shards; lights | | 6.24; 4.86; 0.41; 0.32; 0.05 | 6.46; 5.09; 0.38; 0.45; 0.05 |
| The generators' CPU a receipt, ms | | 2.81 | 2.92 |
| Servers: computing, kernel and network, waiting for the disk, stolen, idle | | 20, 18, 0, 5, 57% | 21, 18, 0, 6, 55% |
| Workers: the same | | 17, 20, 2, 5, 56% | 18, 21, 2, 6, 53% |
| Sequencers | | 25, 32, 1, 3, 40% | 24, 29, 1, 4, 43% |
| Counters | | 16, 9, 0, 1, 74% | 26, 9, 0, 2, 64% |
| Generators | | 19, 22, 0, 6, 53% | 20, 23, 0, 7, 51% |
| Mbit/s sent by a server; a worker; a sequencer | | 24; 99; 112 | 23; 110; 103 |
| All members waited for, mean ms: home, a silent server, a line, the sealer, the board | | 8, 0, 0, 0, 385 | 9, 2, 4, 1, 405 |
| The slowest 1% waited for | | 123, 2, 3, 4, 536 | 17, 104, 239, 90, 411 |

The outage's means include the machines that were cut off. No lines stood at the servers when healthy, so idle machines were waiting for members, and members for the board.

| phase, in seconds from the start of the load | half of the machines | 90% | the last |
|---|---|---|---|
| Processes started | -103.8 | -103.4 | -102.9 |
| Set-up of the throwaway election | -89.5 | -88.4 | -87.4 |
| Set-up of 1.35 million members | -75.8 | -74.2 | -71.7 |
| The warm-up ended | -13.3 | -13.3 | -13.3 |
| Ready | -11.3 | -6.7 | -6.3 |
| Seven counters' openings, after the close at 113. The tally needs four | 116.0 | 120.2 | 120.2 |
| Every voter answered | 124.3 | 125.1 | 126.2 |

The record was copied by 154 s, and audited by 182 s.

**Why the last were last.**

- **The last counter had a fault.** It was site 3's, and was 96% busy catching up between the outage's end and the close.
- **The last machine to be ready was a slower one.** It was a worker, which lost 44 to 49% of its time to its host throughout the load. Eleven of the 499 lost over 30% in the healthy seconds.
- **The last voters cast after the close.** Members came until 105 s and then read, so about 46,000 cast late and were refused. So were 463 who cast in the last 2 s before it.
- **The slowest 1%, when healthy,** waited 150 ms longer than others for the board, and 115 ms longer at home. Their time at home includes a generator's lateness: 57 of 99 fell over 200 ms behind at some time, by 497 ms at most.
- **The slowest 1% in the outage** made 3.1 tries, and lost their time to silent servers and lines. The board took no longer for them than for others.
- We did not look into the tails of the set-up, which are under 3 s.

### The next limit

No role was full, so the run did not reach a limit. These are the nearest.

1. **Sequencers are the busiest role, and cannot be spread.** They were 60% busy, and site 3's was 91% busy while it caught up.
   But their CPU grows slowly: each took 0.50 cores during the ramp, at a mean of 4,600 a second, 0.60 at 14,800, and in B1 0.66 at 30,000. So B1's guess of six cores, which took CPU to follow the rate, is probably too high.
   What follows the rate is their traffic, at 7.5 Mbit/s for each 1,000 ballots a second in both runs.
2. **Workers are uneven.** When healthy, the machines at the tenth and the ninetieth percentile of busy time gave Java 0.29 and 0.67 cores. In the outage the busiest gave it 1.05, sent 287 Mbit/s and was 89% busy, while the median was 44% busy.
3. **Much of the board's CPU does not follow the rate.** 160 workers took 72 cores here, and B1's 180 took 111 for twice the rate. A line through the two runs gives 2.6 ms a ballot and 34 cores besides, but their builds and machines differ.
   In two profiled workers, the network's threads were a third of the CPU. Verifying was a quarter in one, and next to nothing in the other.
4. **The JVMs were still compiling.** That took a quarter of the profiled server's CPU, and 10 to 14% of the two workers'. A longer run should cost less.

The profiled generator spent 70% of its CPU in the lean voters' loop, and 10% in the compiler. So the real voters, one in 32, are not what keeps it from 1 ms.

### What 100,000 a second would take

This is worked out, not measured.

| | at this run's load for each machine | what would have to change |
|---|---|---|
| Servers of two cores | 1,400 | They were 43% busy, so fewer would do. R1 suggests that two cores give Java about one, which at 6.2 ms is 650 machines with no slack |
| Workers of two cores | 1,080, or 600 at B1's load | An even spread of the work, since the busiest is full first |
| Sequencers | Each sends 750 Mbit/s with today's 16 to 18 workers | Each worker gets its own feed, so with 60 it would be about 2.5 Gbit/s. Feeds must pass from worker to worker |
| Generators of two cores | 670 | 1 ms a voter would make it 240 |

So it takes 2,000 to 2,500 small machines and their generators, with the feeds changed. A thousand machines of two cores give Java about 960 cores.
To fit there with a third to spare, and with the generators elsewhere, a ballot must cost 6.4 ms, where it now costs 11.9.

## What grew with the machines

| what | how we knew | now |
|---|---|---|
| A small worker's duty | R1 | 500 a second for each core but one, and 250 at least |
| Every server probed the board through its replica's first worker | Read in the code | Each begins at a random one |
| Every generator timed its link against each authority's first server | The same | Each asks one of its own |
| Generators and servers had 130,000 routes, each used once in 4 s. A virtual network may close a route that is idle for half a minute | Worked out | A generator's voters use about eight servers of each authority. It also reads three files of lights, and not twelve |
| The roll went down a tree file by file, after the warm-up | R1: 85 s, for 86 hosts | It is passed on while it comes, during the warm-up. In B1 a roll of 1.7 million had reached 211 hosts 25 s after the throwaway election's was made |
| The warm-up gave a server about 150 ballots | Worked out | It gives about 750, and takes as long as the set-up used to |
| One lost machine stopped the set-up, the start or the report | Read in the code | [Each carries on](../docs/drills.md#hundreds-of-machines). With 61 of 64 makers of the roll missing, a plan of 999 hosts still got its election |
| All machines were held while the record was copied | R1 and earlier runs | Only the replicas are. In B1 the others were free 22 s after the close, the replicas 38 s later, and the report took 53 s more |

From the start of the processes to the load, R1 took 171 s. B1 took 119 s, of which 22 made its ballots, and R2 took 93 and 101 s.

## Options that we left

| option | why not |
|---|---|
| The whole system at 30,000 a second with voters in booths, in place of B1 | It needed no new code. But it had about 20 sealers in place of 500, and as many cores |
| Copying the record during the load | It would add 87 MB/s to the board that is being measured |
| One request for all files of lights | It would make them older than a browser's. Fewer routes saved the same requests |
| Another order of duty, with replicas spread by the golden ratio | The busiest worker would store one origin's batches fewer with 21 workers, and one more with 18. Today's order is even for 18 and for 25 |
