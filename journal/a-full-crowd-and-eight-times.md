# The triple crowd at full size, and eight times the servers

Release 0.7.0 left three questions that only many machines can answer.

- **A thousand machines have still not run,** since the pool refused them again.
- **The triple crowd keeps every promise, and misses its three targets.** With three sites down, the board's CPU is the nearest limit, and the servers' is close behind.
- **Eight times the servers carry 6.8 times the rate, where the target is 7.2.** The servers' CPU limits both sizes.

## The questions

Each was written before its run. C and E ran once, with `--warm-up` and lean voters, on the release's code (f7617cdc). All their machines were AMD EPYC of family 25, with AVX-512.

| run | question | why nothing smaller answers it | machines | what we expect |
|---|---|---|---|---|
| K | Do 1,000 machines of one or two cores, generators included, carry 30,000 ballots a second from home with a p99 under 1 s and an exact tally, while one site fails? If not, which role limits them? | [500 machines](thousand-machines-again.md#t-half-of-the-thousand) had half the rate. The board alone had the rate, but no servers or voters. Neither had 25 workers for a sequencer to feed | `thousand-machines.hosts`, and one of eight cores for the check: 1,624 cores | The rate and an exact tally. A healthy p99 of 0.7 to 1 s, and 1.1 to 1.8 s as the site fails. Generators of one core may be late |
| C | Does `kestrel-triple-crowd` keep every promise at its full size? What are the share of the best rate in each 5 s, the connections for a visit, and the share in order? | [The run at two thirds](where-the-time-goes.md#a-crowd-on-a-real-network) ended before its check. One machine is full at a twentieth of this crowd | `kestrel-triple-crowd.hosts`, and the check: 368 cores | Every promise holds. About 50% of the best rate with three sites down, 1.3 connections, and over 95% in order |
| E | Do eight times the servers and workers carry 7.2 times the rate? | One machine can run 56 servers only while each is nearly idle. [The last pairs](a-thousand-machines.md) had the old front door | The servers of `eight-times.hosts`, an eighth of its servers and workers beside it, 54 generators of three cores, and the check: 360 cores | About 7 times in the best rate, since hedges no longer make a cliff. Less for the rate up to which the p99 stays under 1 s, since the slowest of 56 machines is slower than the slowest of 7 |

K did not run: the pool answered "clusters of more than 500 nodes are not available now; ask for fewer, or continue without one".

C's servers took 3.8 ms a ballot, at which E's would not be full at the workload's top of 6,400 a second. So, before E, we let its rate go on rising to 9,600. Generators of one core would then be full first, so E has fewer and larger ones.

[Performance](../docs/performance.md#a-triple-crowd) has the figures against their targets, and [E's commands](../docs/performance.md#eight-times-the-servers). C cost 48 core-hours, and E 65.

## C: the triple crowd

The drill played the distance and the outage. Sites 1, 4 and 6 were cut off from 70 to 110 s.

| 5 s from | 65 | 70 | 75 | 80 | 85 | 90 | 95 | 100 | 105 | 110 | 115 | 120 | 125 | 130 | 135 | 140 | 145 | 150 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Receipts a second | 7,257 | 4,672 | 5,997 | 6,951 | 7,641 | 8,230 | 8,006 | 7,904 | 7,830 | 10,589 | 15,642 | 15,126 | 15,453 | 14,002 | 17,993 | 13,727 | 8,828 | 4,427 |

The report's worst 5 s are from 77 s, with 5,094 a second. Those from 70 s had fewer, but it counts a backlog only once a second's worth of the best rate is waiting.

| | calm | three sites down | the backlog drains |
|---|---|---|---|
| Seconds of the run | 40 to 60 | 90 to 110 | 115 to 145 |
| Receipts a second | 5,202 | 7,992 | 15,324 |
| CPU a receipt, ms: servers; replicas | 4.3; 2.5 | 4.3; 2.4 | 2.8; 1.5 |
| Servers that are up, mean: computing, kernel and network, stolen, idle | 25, 19, 3, 54% | 48, 27, 9, 16% | 48, 29, 10, 12% |
| Replicas that are up: the same | 30, 22, 8, 38% | 64, 22, 6, 7% | 56, 30, 8, 6% |
| The least and the most busy replica's machine | 28; 87% | 87; 99% | 88; 99% |
| Those answered then had waited, mean s: at home, a silent server, a line, the sealer, the board | 0, 0, 0, 0, 0.4 | 3.3, 0.7, 11.2, 0.9, 2.7 | 19.9, 0.6, 4.3, 1.2, 1.8 |

Hosts took 4% of the median server's CPU and up to 17%, and 5% of the median replica's and up to 15%. Of 224 generators, 15 fell over 200 ms behind, by 677 ms at most, and ten were short of memory for a time.

**What limits it.**

- **With three sites down, the replicas' CPU.** A quorum then needs all seven that are left. Three of their machines were 95 to 99% busy, and those three also held a counter. The four without one were 87 to 93% busy.
  A post took 2.7 s, against 0.4 when calm. From 74 to 104 s, servers' logs blamed the board for their line 22 times, and their own CPU 14 times. The servers were 84% busy, so a faster board alone would gain little.
- **In the outage's first 10 s, the board too.** Those answered then had waited 2.2 s for it, and 0.8 s in a line. Replicas 8 to 10 went from about 1.2 cores to 2.2, and later 2.9. Hosts took 27% of replica 7's machine in those seconds.
- **After the return, both.** No 5 s in the table from 115 to 145 s had under 87% of the best rate.

**The outage alone puts the targets for the rate and the order out of these machines' reach.** Both measure against the best rate, which seven sites gave. Four sites are 57% of them, and gave 51% of it.
So we also asked, after the run, how the same answers would have fallen in strict order: the nth to cast gets the nth answer's time. Then 99.5% waited at most twice as long as that, plus 5 s, and the p99 would have been 33 s in place of 41.
That is not the target's measure, by which 47% is a miss. It says that members waited for lack of capacity, and that few were passed over.

Connections were 1.23 a visit. Members reloaded 0.11 times a visit, and a reload drops her connections. We did not divide the rest.

## E: eight times the servers

Both sizes ran at once, with no distance and no fault. The larger had a shard for each counter, as [before](a-thousand-machines.md#the-runs). The *knee* is the rate of receipts in the 10 s before each second's p99 stayed over 1 s for 10 s.

| | 7 servers, 10 workers | 56 and 80 | ratio |
|---|---|---|---|
| Receipts a second in the best 20 s; the best 10 s | 939; 959 | 6,376; 6,407 | **6.8**; **6.7** |
| The knee, and its second | 574, at 164 | 3,405, at 122 | **5.9** |
| From 70 to 120 s, at 55 a second for each server: p50 / p99, ms | 105 / 250 | 241 / 863 | |
| CPU a receipt then, ms: servers; workers | 6.8; 6.4 | 7.1; 6.8 | 1.05; 1.06 |
| Servers then, busy: the median; the most | 72; 86% | 78; 100% | |
| Sequencers then, the median | 66% | 80% | |
| From 240 to 270 s, with every server full: receipts a second | 892 | 6,265 | 7.0 |
| Java's part of a server's core then; the host's | 47%; 21% | 42%; 23% | 0.91 |
| CPU a receipt then, ms: servers; workers | 3.65; 3.3 | 3.78; 4.2 | 1.04; 1.28 |
| Workers then, busy: the median; the most | 56; 66% | 67; 94% | |
| Connections a visit | 1.23 | 1.30 | |
| Answered within twice strict order plus 5 s | 98% | 71% | |
| Cast over 2 s before the close, and refused | 4,667 | 101,784 | |

The drill closes at 270 s with no grace, in the backlog that it has made. Two of the larger's generators fell over 200 ms behind, by 367 ms at most.

**What limits it.**

- **The best rate: the servers' CPU.** All 63 were full in the last minute. The larger's spent only 4% more on a ballot, but Java got 9% less of each core. The host took two points more, and work outside Java the rest.
  We take that work to be the tunnel, which has more peers in the larger. We did not measure it.
- **The knee: the slowest servers.** Just before the larger's, ten of its 56 servers were over 95% busy while the median was 83%. The smaller's came when one of seven was, with a median of 88%.
  It also came 42 s later, when a ballot cost its servers 5.1 ms and not 6.5. So a rising load widens the gap: whichever fills later has become cheaper by then.
- **The cliff is gone.** Past the knee, the old front door's receipts fell by 16 to 37%. The larger's now rose, from 3,600 a second to 6,300, while its servers stayed full. A ballot's cost fell from 6.5 ms to 3.8.
  We did not profile them, so we cannot divide that between compiling and work that is shared in a full server.
- **Sequencers are next.** The larger's median was 87% busy at the end, and three were over 95%.

The ratio is of one pair, and the smaller's rate fell by 6% between its last two spans of 20 s. That is as much as the miss. The three earlier pairs gave 6.0 to 6.6 in the best 10 s, cold.

**A blemish, not mended.** As the warm-up's election ended, six workers logged "a request handler failed" with `IllegalStateException: Already closed`.
In the one whose trace we read, a read was still running when its worker closed the Merkle tree. None was logged in the drill's own election.

## Wrong guesses

- We expected over 95% in order in C, and forgot that the measure assumes the best rate during an outage too.
- We expected C's worst 5 s at about half of the best rate, as at two thirds. They gave a third. Only the outage's later half gave 51%.
