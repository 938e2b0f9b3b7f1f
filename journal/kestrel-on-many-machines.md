# Carrying 9,000 ballots a second, and 30,000

The aim was a p99 of 250 ms at 9,000 a second, on 128 cores in small machines. The first run on separate machines
kept every promise at that rate, with a p99 of 905 ms. It ended at 245, with no margin. Each row is one run; the short ones are mostly
ramp and compilation, so they overstate a long run's p99.

| step | server cores | run | p50, ms | p99 |
|---|---|---|---|---|
| One 4-core machine for each replica, two for each authority | 96 | 75 s | 316 | 905 |
| The same, while being profiled | 96 | 75 s | 346 | 1,308 |
| Sequencers and counters on machines of their own; heaps touched in advance | 130 | 65 s | 166 | 295 |
| A crowded replica yields voters; counters verify in batches of 128 | 128 | 490 s | 167 | 273 |
| Batchers gather for less time when cores are idle; peers get their own event loops | 128 | 490 s | 151 | 268 |
| The HTTP/2 window opened, and fixes aimed at other things; the gain may be noise | 128 | 490 s | 142 | 245 |

## What we guessed, and what it was

- **The wait is the disk or the network.** A sync took 0.5 ms and a round trip 3 to 5. Yet a round took 33 ms, because each hop
  wakes several threads on a machine whose cores are all busy verifying. Moving the sequencer to its own two cores halved the
  round and was the largest gain. Slowing the pace to 20 ms on the shared machines had saved little.
- **Large batches are always cheaper.** A 2-core counter that verified 1,024 ballots at once used 200 µs a ballot and fell behind, so
  the tally took 26 s. The decoded points outlived young collections. With 128 at once and a larger young generation it keeps up.
- **Less gathering will close the gap.** It took 16 ms off the mean time in the booth, for 11% more CPU there, and only 5 ms off the
  p99. The tail is the board's. One replica shared a machine with its sequencer, to stay within 128 cores, and was 89% busy; it leads every tenth
  round. The next thing to try is taking those two cores from the authorities.
- **Three crashed authorities hurt through cold code.** The p99 was 1,648 ms. We made nodes rehearse outage ballots at start, and it
  was 2,474. The rehearsal did help when authorities came back (1,313 to 512 ms). The crash itself made every replica read three tables
  that it had never touched, and hash their blocks, at 27,000 lookups a second. Reading them ahead gave 557 ms. A worker's queue was shortened between
  the same two runs.
- **Over long links the counter needs more ranges in flight.** With 61 ms round trips the tally came 130 s after the close. Four times the
  ranges gave 122 s. A delaying relay on one machine then showed it at once: 565 KB took 885 ms to download and 68 to upload. The
  library's option for the HTTP/2 connection window does nothing for unpooled connections. With one more call, the tally took 3.8 s.
  Reproducing it locally first would have saved a run.

## The hosts' noise

We expected that giving the tenth replica its own sequencer, with two cores taken from the authorities, would give the p99 a
margin. It did not. All rows have that layout, and each is one run.

| code | run | p50, ms | p99 | server CPU, ms a ballot | most time that a load generator lost to its host |
|---|---|---|---|---|---|
| [Congestion fixed](congested-connections.md) | 140 s | 86 | 400 | 5.4 | not sampled; the same machines as the next row |
| Not fixed | 140 s | 87 | 284 | 5.5 | 30% |
| Fixed, that generator replaced | 140 s | 96 | 220 | 5.7 | 14% |
| c72807f, on new machines | 490 s | 136 | 323 | 6.6 | 37% |
| The same, two generators replaced | 490 s | 144 | 248 | 6.9 | 10% |

The median moved by 50 ms between two sets of machines, and the tail fell each time that starved generators were replaced: one of them plays an eighth
of the voters. In quiet seconds of the third run the p99 was 120 to 150 ms. The longer runs also have a larger roll and later code, so the machines are only the
likely cause of the higher median. Run in turn on one machine at 3,000 a second, the p99 was 388, 319 and 282 ms for 0.1.0, and 334, 303 and 269 for
c91e3e6, with the same CPU. Three more pairs on an AVX2 machine were swamped by its host: 2,032, 485 and 7,262 against 763, 2,275 and 4,374.
Read the steal time before believing a difference of this size.

## Power loss

Seven 2-core machines, each with a replica and an authority, lost power together twice at 400 voters a second, with unsynced writes
dropped. Both runs lost nothing. In the first, receipts came back after 22 and 43 s: 15,000 waiting voters made a million requests to
JVMs that were still compiling. With a retry budget in the client and separate event loops for peers it was 16 and 19 s, and 223,000 requests.
About half of each process's CPU went to the compiler. An archive of loaded classes cut the start by 40% in a trial, and was [built in later](restart-recovery.md#restarting-cold).
With it and the client's changes, receipts came back after 13 and 15 s, and the backlog was gone after 35 and 37.

## Slow tails after random faults

32 random schedules on starved 8-core machines all passed, but some took minutes to answer their last voters. Thread dumps showed three causes:
voters waited for a silent sealer although four authorities had said "closed"; reads spent retry tokens and never earned any, so 3,847 voters
needing a standby entry left at the trickle of 20 a second; and a sealer's time-out grew without bound with the time that masks had taken.
With these fixed, seed 215 drained in 63 s against 134, and seed 213 in 69 against 124. Seed 209 still took 177 s, against 238. It has a
stalling sealer, and a voter's patience multiplied the capped time-out, which was [bounded later](restart-recovery.md#the-client).

## Scale

Adding workers would have multiplied certificates, so a worker's interval grows with their number and the board stays near 1,750 a second. 30,000
ballots a second ran at the first try, at 18% more busy CPU a ballot than 9,000. The 18,000 run was not sampled at its full rate.
