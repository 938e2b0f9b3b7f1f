# Cheaper load generators, and shorter drills

**The problem.** Kestrel's evening took 200 cores of generators for 128 of servers. A voter cost 6.5 ms, or 9.7 ms at a distance, and a generator that is short of CPU adds to the waits that it reports. The aim was half.

## Where it went

One generator of four cores at 190 voters a second, 60 ms from the sites, used 1.45 cores. The profile is async-profiler's, with native and kernel frames.

| part | share |
|---|---|
| Event loops in all | 48% |
| of which TLS handshakes | 10% |
| of which going to sleep in `epoll_wait` | 10% |
| Arithmetic in all | 30% |
| of which her commit, and opening her notes | 8%, 6% |
| of which checking the sealed ballot, and her receipt's head | 4%, 4% |
| The thread for her two timers | 3% |

So the cryptography that she must do is about a third. Much of the rest is threads that wake for one small thing.

## What changed

| change | its price |
|---|---|
| Event loops sleep 2 ms between turns, and her timers run on them | Her wait is longer, by about 4 ms at a distance. That is worked out, and not measured |
| One voter in 32 checks her sealed ballot and verifies heads alone | The others would not catch a lying sealer, so in a workload with a lie all check |

[Servers gave up resting](resting-loops.md), since her wait comes first. A generator rests a tenth as long.

## The gain

In one drill at 3,000 a second, eight generators had both changes and eight had neither. Each had a machine of its own, and an equal share.

| | before | after |
|---|---|---|
| CPU seconds in the second half, with three sites down and the servers overloaded: mean and range | 192, 171 to 221 | 148, 132 to 167 |
| Cores while all was healthy, in one profile each | 1.47 | 0.82 |

**That is 77% over all, and the aim is missed.** The second row overstates the gain, since the first machine's host took 18% of its cores and the second's 8%. In overload most of the cost is handshakes, which did not change.
The two changes were not run apart. By the first profile, the sample can account for at most 8 points.

Later, at 9,000 a second on 128 server cores, a voter cost 5.3 ms with the faults and 4.4 when calm, against 0.5.0's 9.7 with the faults. **That is 55%**, though not side by side.
The generator itself had not changed again: she now makes fewer connections and requests, and each generator played 250 a second in place of 180.

## What failed

Those generators also had fewer loops: one for each 125 voters a second. In the next drill, at 225 a second each, one whose host took a fifth of its cores filled both its loops when three sites failed. Its voters timed out and connected again, and it never recovered, though its machine had idle time.
There is a loop for each core again, so the figures above may flatter today's generator.

"Let a generator of one core rest its loop too" is reverted. In one drill, at 23 voters a second each, 77 generators that rested used a median of 0.24 cores, and 26 that did not used 0.23. At 34 a second both used 0.30.

## Not built

| option | most that it could gain | why not |
|---|---|---|
| Zero nonces in her proof | 8% | The product's prover would need a path that leaks her answers |
| Unwrapping keys from a pool | 2% | Too little |
| A TLS and HTTP/2 client only for load | About 25% | She would no longer run the real client |

## Holding the machines briefly

| step | before | now |
|---|---|---|
| The slowest reader | With 25 s of reading and 9,000 a second, she casts about three minutes after the close | From 10 s after the last event, readers are 20 times as fast. The last answer came 16 s after the close, at 3,000 a second |
| Fetching the histories and the record, for 570,000 ballots | About 15 s, in turn | 8 s, side by side, and on twice the cores |
| The audit | All machines were held | The check says when the others may go |
