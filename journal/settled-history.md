# Settled history: stretches and bundles

## The problem

The storage was designed for the peak, and an election spends 47 of its 48 hours far below it. At 24 ballots a second each
ballot is its own batch and block. Release 0.2.0 kept, for each one, a block and two certificates (1.1 KB), a batch, and two
heap objects that pointed at it (205 B). A wiped replica fetched blocks a megabyte at a time through consensus, on the voting
threads of both sides, and batches 32 at a time: 2.5 hours for 4.2M at 60 ms, by extrapolation.

## The sequencer

| option | for each ballot | verdict |
|---|---|---|
| Keep every block, and add a snapshot for restarts | 1.1 KB on disk and in each rebuild | Needs no new trust: blocks carry their finalizations. But a third of a rebuild is signatures that nobody needs again, and a board restored from a mirror has no blocks at all. Not built. |
| Rebuild the sequencer from the bundles | nothing | It could not vote until its workers, on other machines, had fetched 9 GB. Not built. |
| **Keep what the blocks added, in stretches** | 78 B | Chosen. |

No signature ties a block to a log size: finalizations name blocks, and heads name trees. So a stretch is believed on the word of
f + 1 peers, which works because the cut between stretches depends on the blocks alone, not on how a replica grouped them into commits.
Signing stretches would have added a round of signatures for a case that authenticated links already cover.

Recent commits live in memory, so the voting thread reads no file. The last whole stretch stays in `chain` as blocks too: after a
power cut perhaps only one replica has completed it, and one is not f + 1.

The first version fetched stretches with blocking HTTP calls beside the sequencer. A simulator scenario, a wiped replica under load with a
forger, failed at once, because the simulator could not run that code. It became a state machine with its own thread, and the scenario now
covers it. Driving it from the simulated voting turns was wrong too: the extra wake-ups shifted another scenario's timing.

Replaying 4.2M entries spent 191 of 273 samples hashing the tree again. A stretch now carries the tree's right edge.

## The worker

A batch is the right unit for an ack, and the wrong one for everything later. So each full bundle is written once, as the file that a mirror
would hold, and segments of batches are deleted whole. Every ballot is therefore written twice. Writing only bundles is impossible, since
the ack comes before the order is known.

One loop, `Bundler`, wants every bundle that it has no good file for, and takes entries from wherever they match the tree. A healthy worker
finds them in its own batches, a wiped one in peers' files, and a rotten one partly in its own file. There is no separate rebuild.

Bundles are dealt among a replica's workers, and readers ask the one that keeps each. Before, each of seven counters made some worker gather
the bundle from its siblings. The dealing is shifted by the replica's number, or losing worker 2 everywhere would hide half the log.

Every worker still indexes the whole log, because any worker answers for any member and needs the tree for receipts. In a profile of a restart
that was about 0.6 µs an entry, so 5% of a core at 90,000 a second. Sharding it would add a hop to every receipt. What did not fit in the heap,
each entry's batch, went to a scratch file.

## Figures

`scripts/measure-storage`, on a 32-core machine that other work kept at a load of 10 to 70. Ballots came one to a batch. One run each.

| what | result |
|---|---|
| `rebuild 1000 16407`: 4.2M ballots of 2,200 random bytes, through a proxy of 1 Gbit/s and 60 ms | 84 s, 88% of the link; 2,280 B of disk a ballot |
| `restart 164063` with `-Xmx1g`: 42M entries of 8 bytes | 584 MB of heap in use, by arithmetic 360 MB of it for the roll and tables; ready after 39 s, against 47 s before stretches carried the edge |
| `restart 16407`: 4.2M entries | 91 MB of heap; ready after 4.4 s in a cold JVM and 3.0 s in a warm one, against 6.7 and 5.2 s |

A restart is still linear in the log, and most of what is left is the worker hashing its tree. Keeping that file between runs would make it one more thing to
scrub and repair, to save about 2 s at 4.2M.
