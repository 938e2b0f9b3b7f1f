# Workers on duty, and the beat

## The problem

A sealer that found a worker late moved to a sibling, and stayed there for hundreds or thousands of its receipts. One such sealer made that sibling an origin, with a batch at every beat.
An overload or a cold start made many. Batches then held four ballots, and a batch costs the board about 7 ms whatever it holds.

## What was built

[The board's API](../docs/spec/board-api.md#workers-on-duty) has the rules. The sequencer names the workers from their latest reports, so there is nothing to unlearn.
Reports and lists ride in the headers of the feed, and add no message.

| option | why not |
|---|---|
| The longest-serving workers first | It needs no timer for new ones. But a batch goes to the peers' workers with its origin's number, so replicas that chose by chance would load some workers twice over |
| Never trying a sibling | A dead worker would send its sealer to a far replica for 1.5 s. A sibling is used only while the pings fail, which leaves nothing behind |
| Rescuing a stalled post through a sibling, as before | In a stall each sealer would make a batch of one ballot several times a second |
| Pings every 250 ms for small workers | A dead worker would be noticed that much later. They now come about once a beat |

## Figures

`BoardBenchmark` on a quiet 32-core EPYC, three runs in turn. Sites are 60 ms apart, and all nodes share one JVM. Waits are from the sealer, in ms, from 2 s into a phase of 4 s.

Forty workers that plan for one core, and 28 sealers, had 16 cores. They took 7,000 ballots a second for 4 s, which overloaded them, and then 1,200. A planned batch is 8.2 ballots.
These are the phases that began 12 s after the backlog had gone. Both sides' first runs were cut off by the benchmark's time limit, with batches of 7.0 after.

```sh
h=sites-healthy; JAVA_OPTS="-Dposters=28 -Dcores=1" taskset -c 0-15 scripts/measure-board 4 1200 4 $h $h $h@7000 $h $h $h $h
```

| | ballots in a batch | µs a ballot | p50 / p99 |
|---|---|---|---|
| Before | 3.7; 3.4 | 7,033; 9,150 | 283 / 369; 351 / 466 |
| After | 8.1; 8.0 | 5,250; 5,433 | 263 / 306; 263 / 302 |

The second row also has that day's other changes to the board. In the first 4 s after the backlog, its batches were already 7.9 and 8.4.

### The beat

One worker a replica, with the beat forced for each phase. Each figure is the median of three runs.

| ballots a second | beat, ms | batch | µs a ballot, and its range | p50 / p99 |
|---|---|---|---|---|
| 9,000 | 16 | 20 | 1,710 (1,676 to 1,730) | 291 / 335 |
| | 32 | 37 | 1,611 (1,546 to 1,716) | 302 / 351 |
| | 32, each worker at its own moment | 41 | 1,674 (1,583 to 1,730) | 307 / 358 |
| | 48 | 57 | 1,639 (1,457 to 1,641) | 336 / 401 |
| | 96 | 104 | 1,555 (1,428 to 1,622) | 356 / 443 |
| 600 | 32 | 2.9 | 6,804 (6,708 to 7,441) | 252 / 282 |
| | 64 | 5.2 | 5,679 (5,370 to 5,720) | 263 / 313 |
| | 96 | 7.9 | 5,121 (4,766 to 5,141) | 283 / 352 |

- **At the peak a far board's beat now stops at 32 ms.** It used to grow to 96 whenever certificates were slow, and on a fleet, ballots then gathered for 70 to 140 ms after a fault. A long beat saves under a tenth of the CPU, and costs 90 ms. These cores were not full, and the cap has not run on a fleet.
- **At 600 a second it is 64 ms,** the longest that waits less than the peak does. That saves 17% of the board's CPU.
- **A stall kept no beat at all.** A log that stops growing looked like a quiet one, so within two seconds every ballot became a batch. A worker whose ballots are late now keeps its beat.

## The aims that are missed

**Half the CPU at 600 a second.** Rounds are the larger fixed cost, and a longer beat hardly thins them. In the simulator one replica sends 562 envelopes a second at a beat of 32 ms, 543 at 64 and 562 at 96.
There are 30, 27 and 20 rounds, and votes that no longer overlap travel apart. We tried a leader that waits 10 ms for the rest of a beat's certificates, in "Let a far leader wait for the rest of a beat's certificates" and its revert.
At a beat of 64 it gave 24 rounds and 575 envelopes. Collecting votes at the leader would cut the mail, for two more delays.

**330 ms at the peak.** The board alone takes 291 ms, and a member adds her own 60. Six delays and the wait for a round are 195 of that.

## Where a replica's CPU goes

A profile of one replica of a fleet at 9,000 a second, on 1.64 cores:

| verifying | peers' links | sequencer | compiling | public port | bundles | storing batches | following the log |
|---|---|---|---|---|---|---|---|
| 42% | 21% | 7% | 7% | 6% | 5% | 5% | 3% |

Outside verifying, no one function of ours has over 4%: hashing leaves has 3.6. We changed none of these.
In a young election at 600 a second, random bytes for the disk's reserve took 3% of the board. They are now drawn eight at a time, which was not measured again.

## What the figures left out

They were measured before [B2421](bugs/B2421.md) was fixed. No report of a worker in its own process then reached its sequencer, so each replica had one worker on duty whatever its load.
A later run at 30,000 a second had nine on duty at each of seven replicas, and batches of 25 ballots.

## Feeds for many workers

In that run a sequencer spent 0.10 of its 0.62 cores on marking and encoding the same entries for each of 18 workers, ahead of their receipts.
It now does each once, and keeps the last 16,384 entries. A loop played that load on one thread: blocks of 1,000 entries, nine workers that take each and nine that take every eighth.
The two ways took turns four times on crowded cores, and the compiler was still at work in the first rounds. An entry took 5.1, 5.0, 3.2 and 1.2 µs before, and 1.6, 1.5, 0.7 and 0.5 after.
The feeds' 225 Mbit/s remain.

Each replica there moved a ballot 3.4 times between its own workers and its counter. We kept the sibling's copy, since without it one worker's lost disk makes its replica's ack false.
Its bundle's owners cannot be the workers that hold the batch, since the position is known only after the ack.
