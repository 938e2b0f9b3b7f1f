# Finding the counts

**The problem.** Version 3 opens sums as points, so each lane's counts are a discrete logarithm of up to 52 bits. The tally of
4.2 million ballots should follow the close within 3 s, and nobody should wait for a table: not at the close, in a small election or in an audit.

**The choice.** `CountSearch` has two methods, and takes for each kind of lane the one that expects fewer steps. The method is not part of the format.

| method | steps | good for |
|---|---|---|
| `GridSearch`: baby and giant steps over digits from 0 to the weight cast | twice the root of (lanes × possible counts) | small elections, and small groups of a large one, since it skips the gaps between digits |
| `KangarooSearch`: Pollard's walks with a table of distinguished points, after Bernstein and Lange | lanes × range / the table's steps | large counts |

The kangaroos' table is only a count of tame steps taken so far. A counter adds to it while voting is open. A search that finds it short tops it up to the
point where table and search cost the same, on all its threads. So there is no "table not ready" state, and an audit with no hint uses the same code.

Both walk 288 points at once, which share one inversion a step, and name a point by (xy)². A name can collide, so each hit is confirmed by a multiplication.

**Measured** with `CountSearchBenchmark`, 18 plain questions, one thread, on a busy AVX-512 machine that ran the five rows at once. Each row is one run of nine tallies.

| ballots | sections | answers a lane | no table | the table | with it: median, worst |
|---|---|---|---|---|---|
| 14 | 1 | 9 | 1.04 s | none | 0.79, 1.05 s |
| 1,000 | 1 | 3 | 0.47 s | none | 0.25, 0.27 s |
| 60,000 | 1 | 2 | 0.75 s | none | 0.53, 0.57 s |
| 4,200,000 | 1 | 2 | 9.4 s | 17 s | 1.41, 1.84 s |
| 4,200,000 | 300, of sizes 1, 1/2, 1/3 and so on | 2 | 7.3 s | 17 s | 5.7, 6.2 s |

**What that changed.** The first default packed 36 bits in a lane. The first row shows that a committee of 14 would then wait a second for arithmetic, and the second
verifier far longer, to save bytes that matter to nobody at that size. The default is 30 bits.

**Not chosen.**

- One table of every low digit, with giant steps for the high one: by the design's measurement 22 s for 4.2 million, and 100 MB.
- A table that ships with the release. It depends on the range, so there would be several, and 17 s in 48 hours is nothing.
- A table twice as large. It would halve the 1.4 s, but so does a second core, and a drill would pay for it seven times in its first minute.
