# What a ballot costs the counters and the stores

## The problem

Seven counters spent 0.57 ms on a ballot between them. We expected empty vector lanes and the reading of the log. A profile of one counter at 9,000 a second
showed neither: of 1,101 samples, 959 were in verifying, 62 in summing and 66 in reading.

## Batch size does not help

CPU time to check and add up one ballot, best of 40 rounds on one AVX-512 core of a busy machine:

| ballots together | 32 | 77 | 128 | 154 | 256 | 102, proofs skipped |
|---|---|---|---|---|---|---|
| µs | 79.7 | 72.1 | 70.3 | 68.9 | 70.8 | 10.2 |

So the lanes were full already, and only verifying less can help.

## Skipping what the organisation has verified

A counter verifies so that it need not trust the board. Its own organisation's replica is no outsider, if the definition says so. That replica lists the leaf hashes
that it verified itself, over a link pinned to its key. A bitmap of positions would be smaller, but would not say which ballot was meant if the two saw different logs.

Only f + 1 replicas verify a batch, so with ten replicas a counter skips 40%: 45 µs a ballot in place of 70, by arithmetic from the table. Having the seven
paired replicas verify everything would let counters skip all, but a replica's small batches cost it about twice what the counter saves.

## The worker's store

In a profile of a replica at 9,000 a second, storing, bundling, serving and scrubbing were 7% of the samples, and half of that was SHA-256 of the same ballots: when
a bundle was built, each time it was served or scrubbed, and when its batches were retired. A ballot is now hashed when its bundle is built. A CRC in memory
guards the file from then on, and a segment remembers which batches the log has taken.
