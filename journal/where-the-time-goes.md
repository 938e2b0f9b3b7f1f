# Where the time goes at the peak

**On 128 older cores the machines are busy, so each must be given less to do.** The new front door ends the collapse, but with three sites down the servers give about 7,400 receipts a second of 9,000.

## The questions

One machine of 32 cores is full at about 1,200 members a second, so it cannot show the brief's load. The questions of A, B and C were written before their runs. D and E followed on C's machines, and theirs were written afterwards.

| run | question | workload | commit | EPYC family | answer |
|---|---|---|---|---|---|
| A | Does the new front door hold through the evening that collapsed 0.6.0? | `kestrel-rough-evening` | The split of the modules | 26 | It ran the old door, since its machines picked an older build that lay beside the new. It serves as a baseline |
| B | The same | The same | 2f6ad2a3 | 25 | Yes |
| C | With the board's and the sealer's changes, what bounds the main job? | `kestrel-sites-fail`, lean voters | c9933cee | 25 | The generators did. They lost 134,398 voters, and say nothing of the servers |
| D | Were the lean voters to blame? | The same, all voters real | c9933cee | 25 | No. It was stopped after two minutes |
| E | Was it [ZGC on the generators](collectors.md#on-separate-machines), or their ports? | The same | c9933cee | 25 | One of those. The table below is of this run |

The servers were those of `kestrel-evening.hosts`, with `--warm-up`. A and B had 50 generators of four cores, and C to E had 40, on one set of machines. Six to ten machines ran a profiler. Each ran once.

## The table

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

**How the limits are counted.** A sealed ballot needs four round trips of 60 ms: hers to the sealer, one for the acks, one and a half for consensus, and half of one for the head.
The 1.6 ms is an estimate: 0.9 for [the arithmetic's floors](arithmetic-near-its-floor.md), and we allow the rest for one handshake and her messages. So the calm wait is 2.1 times its limit, and CPU 4.6 times.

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

## What stands in the way

1. **The servers' CPU, with three sites down.** Twelve machines give Java about 2.1 cores each, since the kernel and the tunnel take the rest. A calm server's 1.8 cores were casting 0.74, members' connections 0.55, peers' links 0.22 and the stock 0.18.
   They need a fifth more to keep up, and more than that for a p99 under 1 s.
2. **Second handshakes.** B and E both made 1.55 for a visit. In E 540,000 of those were hellos, and 2.1 million visits made 3.2 million opens, partly in the two generators.
3. **Replicas that share a machine with a counter.** They were 84 to 90% busy when calm, and a quorum needs two of them. The board alone gives 291 / 335 ms with CPU to spare, and here a post took 500.
   Counters left only 34 to 75% of their proofs to their own replicas, so they still took 0.74 ms a ballot.
4. **The generators.** One that falls behind does not recover while members keep coming, and its voters then fill the slowest 1%.

## Wrong guesses

- We expected B's counters to skip most proofs, and they took 949 µs a ballot. [Six own replicas were seldom quick](four-organisations-vouch.md) on a busy board.
- We blamed C on the lean voters, and D showed the same with real ones.

## Later questions

| run | question | written |
|---|---|---|
| F | After the cheaper sealer, the end of herding and vouching on a busy board, what bounds `kestrel-sites-fail` on 128 cores? | After its run |
| G | F showed seven replicas full and three idle. Once their work is spread, does the board keep up with one site down, and with three? One machine cannot fill a replica | Before |
