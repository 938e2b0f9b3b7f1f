# A thousand machines, with the new front door

The aim is 30,000 ballots a second from home on 1,000 machines of one or two cores, with a p99 under 1 s while a site fails. Such a run costs hundreds of core-hours, so smaller ones came first.
[The earlier attempt](a-thousand-machines.md) stopped at 310 machines.

## The questions

Each was written before its run. Each ran once, with sites 60 ms apart, and kept every promise. The processors were whatever the pool gave.

| run | question | machines | commit | EPYC family |
|---|---|---|---|---|
| R1 | What does one server carry on one core, and on two? How long do set-up and the check take for a roll of three million? | 104, with a tenth of the servers and workers | b4e4b8e9 | 25, AVX2 |
| B1 | Do the board and the counters carry 30,000 a second from 500 sealers, on machines of one or two cores, while a site fails? What grows with the rate that R1 could not show: following the log, a sequencer's feeds, pings, and counting? | 224, with ready-made ballots | 19787729 | 26, AVX-512 |
| R2 | With the cheaper sealer and generator, does each machine carry its part of 30,000 a second with a p99 under 1 s? Do servers need two cores for that? Does compiling earlier help them? | Two elections side by side, each a twelfth of the thousand | ee93cd93 | 25, AVX-512 |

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

`thousand-machines.hosts` has 1,616 cores, where the design had 1,010. It is worked out for R2's processors, and has not run.

| | machines | each takes a second | why |
|---|---|---|---|
| Servers of two cores | 336 | 89 ballots, or 104 with a site down | They were half idle at 71 |
| Workers of two cores | 250 | The batches of three origins at most | With 18 a replica it was four, and the busiest tenth were 79% busy on quicker processors |
| Generators of one core | 383 | 78 voters | They just kept up at 83 |
| Sequencers; counters and shards; the lights | 10; 14; 6 | | |

Neither run shows more than 256 machines at once, the lights of more than 49 servers, or sequencers at 30,000 a second on family 25.

## T: the thousand

The question, written before the run: do 1,000 machines, generators included, carry 30,000 ballots a second from home with a p99 under 1 s and an exact tally, while one site fails?
If not, which role limits them? What do the board and a generator spend on a ballot at that size?
The smaller runs cannot say: none had more than 224 machines, or 30,000 a second from servers and voters.
We expect the rate and the exact tally, a healthy p99 near 0.9 s, and 1.1 to 1.8 s in the outage's first seconds.

The pool refused more than 500 machines. So the question, again before the run, is its half: do 500 machines carry 15,000 a second, which is the same rate for each machine?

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
