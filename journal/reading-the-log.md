# Reading the log from replicas that may lie

Counters, mirrors and audits all read the whole log, from replicas of which some may be dead, paused,
behind, withholding or lying. A wiped counter must read 4.2M ballots in three minutes, and a live one
must be current within a second or two of the close.

Figures are from a throwaway program on a shared 32-core AMD EPYC: ten TLS listeners on loopback in
the reader's own process, serving 2,200-byte entries from memory. They measure the reader, not a
replica's disk or a network.

## Check from the root down

A reader could rebuild the tree as entries arrive and compare roots at the end. That needs no hash
tiles, but a mismatch then says only that some bundle from some replica was wrong, after all of them
were counted. Instead the partial tiles are checked against the certified root, and each tile or
bundle against its hash one level up. That costs one 8 KiB tile for 65,536 entries. Any bundle can
then be fetched from anywhere in any order, and a wrong one is pinned on its source at once.

The same tiles give the root at any earlier size. So heads are compared, and fork evidence is built,
from a static web server just as from a replica.

## Passing over bad replicas

A dead or lying replica fails fast. A paused one costs a whole time-out, and entries are delivered in
order, so one stuck bundle holds up all that follow. So a second replica is asked once the first has
taken four times the usual answer (250 ms to 2 s), and the first then rests, for longer each time.

| replicas paused, of 10 | entries a second over 1M entries, three runs |
|---|---|
| 0 | 364,000 (cold), 616,000, 652,000 |
| 3 | 410,000, 410,000, 433,000 |

Resting has a side effect. A replica on the other side of a fork fails every tile request, so it would
rest nearly always, and its head is the one that most needs comparing. Heads are therefore also asked
for in strict rotation, twice a second, whatever a replica's standing.

## Partial bundles

The follower measured here was never used by a counter, and is gone. [Slow links](slow-links.md#the-quiet-hours) has what replaced the idea.

A partial bundle is fetched whole each time, so a follower that takes one at every 100 ms poll fetches
the same entries again and again. Both policies were run for 8 s at each rate:

| entries a second | at every poll: bytes fetched per byte of log, worst lag | after 1 s, or once the log is still (chosen) |
|---|---|---|
| 100 | 13.1, 157 ms | 2.4, 1,107 ms |
| 1,000 | 2.2, 134 ms | 1.04, 391 ms |
| 9,000 | 1.14, 151 ms | 1.01, 204 ms |

The saving is largest at low rates and slight at the peak. The added lag is harmless, since counters
are off the voter's path, and it ends at the close: the log then stands still, and the partial bundle
is taken at the next poll.
