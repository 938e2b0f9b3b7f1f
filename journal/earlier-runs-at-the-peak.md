# Earlier runs at the peak

These runs led to release 0.7.0. [Where the time goes](where-the-time-goes.md) has the release's own.

**On 128 older cores the machines were busy, so each must be given less to do.** One failed site cost little. With three down the servers gave about 7,500 receipts a second of 9,000, and the fullest replicas had no slack either.
[On 221 older cores](#at-the-targets-size) they kept up, and the p99 still missed 1 s.

## The questions

One machine of 32 cores is full at about 1,200 members a second, so it cannot show the brief's load. The questions of A, B and C were written before their runs. So were those of G, H and I. Those of D, E and F were written afterwards.

| run | question | workload | commit | EPYC family | answer |
|---|---|---|---|---|---|
| A | Does the new front door hold through the evening that collapsed 0.6.0? | `kestrel-rough-evening` | The split of the modules | 26 | It ran the old door, since its machines picked an older build that lay beside the new. It serves as a baseline |
| B | The same | The same | 2f6ad2a3 | 25 | Yes |
| C | With the board's and the sealer's changes, what bounds the main job? | `kestrel-sites-fail`, lean voters | c9933cee | 25 | The generators did. They lost 134,398 voters, and say nothing of the servers |
| D | Were the lean voters to blame? | The same, all voters real | c9933cee | 25 | No. It was stopped after two minutes |
| E | Was it [ZGC on the generators](collectors.md#on-separate-machines), or their ports? | The same | c9933cee | 25 | One of those. See [the earlier table](#the-earlier-table) |
| F | After the cheaper sealer, the end of herding and vouching on a busy board, what bounds the main job? | The same, lean voters | bb466806 | 25 | The replicas. Seven were full, and three a third as busy |
| G | Once their work is spread, does the board keep up with one site down, and with three? | The same | be7d95a3 | 25 | With one, yes. [The table](#the-table) is of this run |
| H | At the target's size, 221 older cores or 128 newer, is the p99 under 1 s in every 5 s, and no wait over 5 s? | `kestrel-sites-fail`, lean voters | ad9640c9 | 25 | No: the worst 5 s gave 1.9 s. The longest wait was 4.1 s. See [below](#at-the-targets-size) |
| I | The same, through the evening that collapsed 0.6.0 | `kestrel-rough-evening`, lean voters | ad9640c9 | 25 | No. Seven generators fell behind, and it was stopped with no verdict. The others' worst 5 s gave 5.1 s |

In A to G the servers were those of `kestrel-evening.hosts`, with `--warm-up`. A and B had 50 generators of four cores, C to E had 40, on one set of machines, and F and G had 32. Three to ten machines ran a profiler.
H and I ran in turn on the servers of `kestrel-sites-fail.hosts`, with `--warm-up`, 32 generators of four cores and no profiler. Each row is one run.

## The table

Run G: 1,725,924 ballots at up to 9,000 a second, 60 ms apart, on processors with AVX-512. Every promise held, and nobody who had cast in time was refused. `scripts/show-time` prints these figures.

| | the limit | calm | one site down | three sites down |
|---|---|---|---|---|
| Seconds of the run | | 60 to 150 | 150 to 175 | 200 to 225 |
| Receipts a second | 9,000 come | all who cast | 8,916 | 7,533 |
| The typical wait, ms | 240 | 443 | 544 | 2,028 |
| The slowest 1% | | 898 | 1,022 | 10,883 |
| CPU a receipt, ms: servers, replicas, counters | 1.6 in all | 4.2, 1.9, 0.5 | 4.2, 1.9, 0.8 | 4.6, 1.9, 0.9 |
| The median server's machine: computing, kernel and network, disk, stolen, idle | | 34, 23, 0, 16, 27% | 45, 28, 0, 7, 21% | 48, 30, 0, 11, 11% |
| The busiest replica's machine, which a counter shares | | 44, 28, 1, 10, 17% | 58, 29, 0, 7, 5% | 60, 27, 0, 8, 4% |
| Mbit/s that the median server sends; the busiest replica's machine | | 132; 494 | 171; 580 | 148; 801 |
| All members waited for, mean ms: home, a silent server, a line, the sealer, the board | | 9, 0, 0, 0, 458 | 9, 2, 8, 0, 552 | 19, 85, 1,129, 275, 1,470 |
| The slowest 1% did | | 41, 3, 8, 3, 1,069 | 47, 83, 213, 27, 824 | 55, 949, 4,933, 725, 5,976 |

[By the same limits](where-the-time-goes.md#the-table) as the later runs', the calm wait is 1.8 times its limit, and CPU 4.1 times.

| phase, in seconds from the start of the load | half of the machines | 90% | the last |
|---|---|---|---|
| Processes started | -94.0 | -93.8 | -93.5 |
| Set-up of 4.2 million members | -54.7 | -49.6 | -44.8 |
| The tally, after the close at 250.6 | 264.0 | 268.1 | 268.1 |
| Every voter answered | 272.5 | 274.8 | 276.2 |

**Why the last were last.** The last counter was of a site that had been cut off. All counters were late, since they now [work on idle cores](counters-on-idle-cores.md), and there were few.
With three down, the slowest members stood in the line of a full server, and then waited for a full board. The hosts took 9 to 46% of the twelve surviving servers' cores, and 36% of one of the seven replicas'.

One thing is not explained: in second 217 only 26 receipts came, and no node logged anything. In seconds 48 to 60 of the ramp the p99 was 2 to 3 s, at the board. Five of its replicas had [the ZGC that slowed H](#the-ramp), which is the likely cause.

| the same workload, on other machines each time | 0.6.0 | E | F | G |
|---|---|---|---|---|
| Receipts a second with one site down; with three | | 8,696; 7,360 | 7,996; 6,560 | 8,916; 7,533 |
| p99 of the worst 5 s | 52 s | spoiled by generators | 26 s | 13 s |
| Cast over 2 s before the close, and refused | 124,940 | 47,921 | 12,428 | 0 |
| Handshakes for a visit | | 1.55 | 1.34 | 1.27 |
| From the close to the tally | 12 s | 4.8 s | 17.8 s | 13.8 s |

## What stood in the way after run G

1. **The servers' CPU, with three sites down.** Twelve machines give Java about 2.1 cores each, since the kernel, the tunnel and the host take the rest. One's 1.9 cores were members' connections 0.78, casting 0.72, peers' links 0.19 and the stock 0.10.
   They need a fifth more to keep up, and more than that for a p99 under 1 s. [No large part is left](a-cheaper-server.md) in the connections, but for the TLS library's arithmetic and the number of round trips.
2. **Replicas that share a machine with a counter.** With three down a quorum needs all seven that are left, and two of those had 4% idle. A counter's threads yield, but the traffic that it reads does not.
3. **Second handshakes.** The workload's floor is 1.06 for a visit. [The rest](second-handshakes.md) are mostly hellos after a late ack.

## At the target's size

Runs H and I had 221 older cores with AVX-512. [Earlier figures](earlier-figures.md#the-peak-and-a-rough-evening-before-070) has their main ones.

| the slowest 1% waited for, mean ms | home | a silent server | a line | the sealer | the board | from |
|---|---|---|---|---|---|---|
| H, 0 to 60 s: the ramp | 118 | 1 | 1 | 11 | 1,578 | every attempt |
| H, 42 to 47 s: its worst 5 s | 63 | 0 | 0 | 0 | 1,850 | 7 attempts, of every 20th |
| H, 60 to 150 s: calm | 27 | 1 | 1 | 2 | 927 | every attempt |
| H, 200 to 205 s: three sites fail | 560 | 190 | 568 | 33 | 692 | 22 attempts, of every 20th |
| H, 200 to 225 s: they are down | 198 | 91 | 378 | 23 | 739 | every attempt |
| I, 165 to 170 s: about its worst 5 s | 268 | 400 | 2,132 | 2,885 | 1,564 | every fourth attempt of 25 generators |

**In H the servers kept up, and every promise held.** With three sites down they gave 8,830 receipts a second for 8,938 casts. The busiest server's machine was 79% busy, and the busiest replica's 69%. The calm wait was 388 / 790 ms.

**Its worst 5 s had no fault.** They were in the ramp, at about 3,000 ballots a second, and the time went at the board: even the median was 851 ms. G had such seconds, and so had run I, with a p99 of 3.2 s from 25 to 30 s. No replica logged anything then. [A later run](#the-ramp) found the cause.
The next worst were those in which three sites fail, with 1.6 s. In the sample the p99 also reached 1.1 s twice in calm seconds. Three generators were behind for about a minute each, and their voters were 5,566 of the 20,333 in the run's slowest 1%. Their hosts took up to 68% of their cores.

**Handshakes rose to 1.72 for a visit,** from G's 1.27, since members said 1.76 million hellos and not 350,000. A member says hello on arrival if the lights are [quiet](../docs/spec/lights.md), which is under a third of a server's cores.
The median server used 2.1 of its 7 at the peak, so we take that to be the cause. Hellos fell from about 8,200 a second to 950 while three sites were down.

**Run I did not finish.** Six generators fell 21 to 146 s behind, and made 2.9 to 8.9 connections a visit. A seventh still had 14,000 voters waiting at 495 s, when the other 31 had ended. We then stopped the run, at about 2,046,000 receipts, so nothing was tallied or audited.
With the six, the sample's p99 is 160 s. The other 25 were at most 1.3 s behind. Their figures are not those of a clean run: the servers gave about 8,100 receipts a second from 103 to 249 s, and also bore the seven's spare connections. Two of the seven shared machines with the lights.
Since the machines started, hosts had taken 8 to 32% of the seven's cores, and 1 to 14% of the others'. Three of the seven were H's late ones. So 32 generators of four cores were too few for this workload on these machines.
The workload has a lie, so all its voters were real, though we took them for lean at the time. [B2830](bugs/B2830.md) has the collapse and its cure.

The 25's worst 5 s began at 167 s. Sites were then killed in turn, 8 s apart, while one authority lied, and the p99 of each 5 s from 160 to 195 s was over 2 s. Most of that time went in lines and at sealers, and servers logged that they were short of CPU.

**What stood in the way at this size,** in the order that we would take it:

1. **The board's slow seconds in the ramp.** They set H's worst 5 s, with CPU to spare over that minute. They have since been [cured](#the-ramp).
2. **Servers that restart in turn.** They set run I's worst 5 s. We did not measure how much of that is cold code.
3. **The seconds in which three sites fail.** The slowest then wait at home, in a line and at the board in about equal parts.
4. **Hellos at the peak,** about four for each five visits.
5. **Generators that never catch up,** as in E. Run I needed more of them to give a verdict.

## The ramp

**The slow seconds were ZGC touching new pages** ([B2810](bugs/B2810.md)). The questions of J, K and L were written before their runs.

| run | question | workload | commit | EPYC family | answer |
|---|---|---|---|---|---|
| J | What do the replicas do in the ramp's slow seconds: compile, collect, touch new pages, wait for the disk, or change their mode? | The first 63 s of `kestrel-sites-fail` | bac550b7 | 25 | They touch new pages |
| K | Which serves better: ZGC on a heap that it has touched, or 0.6.0's parallel collector? | 5,000 a second, with three sites cut off and two killed | dd3de284 | 26 | [ZGC, by a little](collectors.md#touching-the-heap) |
| L | With the launcher's new options, are J's slow seconds gone? | As J | a0e6e80a | 26 | Yes, though on newer cores |

J had H's replicas and counters, 14 servers of five cores and 17 generators of four. Every replica ran async-profiler, and every machine noted its kernel's counters twice a second.

| seconds of J | 26 to 28 | 30 to 32 | 36 to 38 | 40 to 42 | 46 to 48 | 52 to 54 | 54 to 56 | 58 to 60 |
|---|---|---|---|---|---|---|---|---|
| Replicas whose heap grew by over 40 MB a second | 1 | 3 | 6 | 5 | 3 | 3 | 4 | 3 |
| The median wait in each second, ms | 379, 388 | 392, 424 | 537, 604 | 547, 527 | 419, 396 | 417, 625 | 1,130, 735 | 426, 424 |

The board was slow while more than three replicas grow, since a quorum of seven then needs one of them. They grow together, because they get the same work and their heaps reach the warm-up's high mark at about the same time.
Two growing replicas spent 53% and 50% of their CPU in page faults, spread over every thread that allocates: verifying, the links, the sequencer and storage. One took as much CPU at 2,400 ballots a second as it later did at 5,000. Servers had grown earlier in the ramp.

**Wrong guesses.** We had suspected the compiler, the switch to vouching and the disk. The compiler took 2 to 3% of those two replicas then, and disks were at most a third busy. Looking only at collectors' pauses had hidden it, since there were none.

| one run each, and every promise held | J | L |
|---|---|---|
| Replicas whose heap grew, from 20 s on | 10 | 0 |
| The highest median of a second, from 26 s on, ms | 1,130 | 378 |
| Healthy wait, p50 / p99 | 456 / 1,499 | 362 / 500 |
| p99 of the worst 5 s | 2,128 | 761 |

**Only the first row is the fix's alone.** L got newer processors, its members said a tenth of the hellos, and its generators touched their heaps as they started. Hosts took up to 58% of a replica's cores in L, and 46% in J.
L's worst 5 s were one generator's pause of 899 ms. Most generators [paused once](collectors.md#a-full-collection-for-compiled-code) for over 170 ms in K and L.

**What is left is the seconds in which three sites fail.** In K with ZGC, these are the sampled members who then waited over a second. We changed neither rule.

| who | her wait, ms | where it goes |
|---|---|---|
| Her sealer held her post when it was cut off | 1,035 to 1,342 | She waits for its next ack, greets three others on new connections, and posts again. Ten of about 1,250 sampled in 5 s, so these alone nearly fill the hundredth |
| She cast within 3 s after the cut. Most of these were not sealed yet | 1,016 to 1,616 | We take it that her session had begun at a lost site, where she allows `LIGHTS_LAG` before Cast. She then connects and seals again while she waits. About twenty were sampled |

K's calm p99 of a second was 418 to 503 ms from 40 to 60 s, at 5,000 a second on newer cores. That is over the target of 400.

## The earlier table

Run E: 1,665,537 ballots at up to 9,000 a second, 60 ms apart. Every promise held. `scripts/show-time` prints these figures, but for the waits, which are from every 20th attempt.
Two generators of 40 fell behind from 140 s on, and their voters are 5% of all. So from then the p99 is theirs, and the p90 says more about the servers.

| | the limit | calm | one site down | three sites down |
|---|---|---|---|---|
| Seconds of the run | | 90 to 130; 60 to 150 for CPU | 150 to 175 | 205 to 225; 200 to 225 for CPU |
| Receipts a second | 9,000 come | all who cast | 8,696 | 7,360 |
| The typical wait, ms | 240 | 512 | 625 | 1,729 |
| The p90 | | 656 | 978 | 10,959 |
| The slowest 1% | | 917 | 60,902 | 94,404 |
| CPU a receipt, ms: servers, replicas, counters | 1.6 in all | 4.6, 2.0, 0.7 | | 4.8, 2.0, 0.8 |
| The median server's machine: computing, kernel and network, disk, stolen, idle | | 42, 27, 0, 5, 27% | 82% busy | 48, 30, 0, 15, 8% |
| The median replica's machine: the same | | 32, 25, 2, 19, 22% | 77% busy | 50, 20, 1, 2, 28% |
| The busiest replica's machine, which a counter shares | | 55, 28, 1, 7, 10% | 97% busy | 67, 24, 0, 8, 1% |
| Mbit/s that the median server sends | | 131 | | 144 |
| The quickest 90% waited for, mean ms: home, a silent server, a line, the sealer, the board | | 5, 0, 0, 0, 503 | 7, 1, 6, 0, 613 | 20, 162, 1,186, 515, 983 |

| phase, in seconds from the start of the load | half of the machines | 90% | the last |
|---|---|---|---|
| Processes started | -108.0 | -107.4 | -107.0 |
| Set-up of 4.2 million members | -30.3 | -17.9 | -6.8 |
| The tally, after the close at 250.6 | 255.2 | 265.0 | 265.0 |
| Every voter answered | 272.4 | 274.7 | 363.6 |

**Why the last were last.** In set-up we take it to be the tree down which the roll is passed. The last counter was of a site that had been cut off, so it had more to count. The last voters were those of the two generators, whose hosts took up to 42% of their cores.

## The rough evening

| | 0.6.0, older cores, another day | A: the old door, newer cores | B: the new door, older cores |
|---|---|---|---|
| Most who waited at once | 744,073 | 184,231 | 42,534 |
| p99 of the worst 5 s | about 300 s | 92 s | 15 s |
| Longest wait | | 113 s | 33 s |
| Connections for a visit | 18 | 6.7 | 1.6 |
| Answered within twice strict order plus 5 s | | 81% | 95.3% |
| Receipts in a backlog's worst 5 s, of the best rate | 19% or less | 30% | 55%, with three sites down |
| Calm wait, ms | | | 467 / 859 |

0.6.0's run had a longer workload with faults of the same kinds. A and B each had 2,065,360 ballots, and kept every promise. No two columns shared machines.

## What stood in the way after run E

1. **The servers' CPU, with three sites down.** Twelve machines give Java about 2.1 cores each, since the kernel and the tunnel take the rest. A calm server's 1.8 cores were casting 0.74, members' connections 0.55, peers' links 0.22 and the stock 0.18.
   They need a fifth more to keep up, and more than that for a p99 under 1 s.
2. **Second handshakes.** B and E both made 1.55 for a visit. In E 540,000 of those were hellos, and 2.1 million visits made 3.2 million opens, partly in the two generators.
3. **Replicas that share a machine with a counter.** They were 84 to 90% busy when calm, and a quorum needs two of them. The board alone gives 291 / 335 ms with CPU to spare, and here a post took 500.
   Counters left only 34 to 75% of their proofs to their own replicas, so they still took 0.74 ms a ballot.
4. **The generators.** One that falls behind does not recover while members keep coming, and its voters then fill the slowest 1%.

## Wrong guesses

- We expected B's counters to skip most proofs, and they took 949 µs a ballot. [Six own replicas were seldom quick](four-organisations-vouch.md) on a busy board.
- We blamed C on the lean voters, and D showed the same with real ones.
- We expected F to show the servers again. Making vouching hold on a busy board had put all verifying on six machines, so one failed site cost a p99 of 15 s.
