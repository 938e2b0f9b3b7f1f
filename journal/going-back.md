# A board that goes back

**Problem.** Two tallies that differ by one ballot reveal it. A model's review of 0.3.0 got two without any liar: back up, cast one more ballot, close, put the replicas
and two of three authorities back, and close again. The intact authority was running. It had restarted, and a restarted counter kept its saved head to itself until the
board confirmed it, while it served the board's. `restore` read the same silence as "no log" and took an old mirror, and a tally of 914 against 2,315 receipts passed the audit.
`GoneBackTest` and `RestoreTest` failed on 0.3.0 in each of these ways.

The rule now: **a node shows the highest head that it has saved, and nobody takes silence for "nothing".** Four changes follow from it.

## Counters show what they saved

The head has a file of its own, synced before the counter signs anything about that log. The checkpoint was not enough: it comes every 5 s and *after* the opening, so a crash
between the two forgot the very head that was opened. Before opening, a counter also asks every worker for its saved head. An intact replica among restored ones is never ready, so it
shows no other.

A counter is `damaged` when a quorum of ready replicas is below its head. It asks only while that head has stood still for 2 s, which costs nothing under load and gives
the head's signers time to show it. It is not `halted`, since a restore from a good mirror mends it.

Rejected: a counter that waits for its operator after each restart. A power cut would then withhold the tally. In the model it breaks property 6.

## Evidence for a shorter log

Evidence of a fork needs hashes from the *longer* log. After a rollback that is the log that the board has lost, so 0.3.0 waited for tiles that nobody had.

| option | result |
|---|---|
| Keep a trail of older heads | It works only if one falls between the fork and the new log's end, which may be a few entries. |
| Argue that a closed log cannot grow so far | A new kind of evidence for every verifier, and none before the close. |
| Fetch and keep the hash tiles | 35 more requests a second at the peak, one after another. |
| **Keep the leaf hashes that counting has computed anyway** | Chosen. 32 B an entry, 134 MB for 4.2M. The tree is built only when a quorum falls short. |

## A copied folder

| what tells a copy | result |
|---|---|
| The device number | It can change at a reboot, and a whole board would then wait for a restore. |
| The inode number | Deleting and copying back may get the same one. Some file systems do not keep it. |
| The time of the last change of status | `chown` and relabelling change it, and some service managers do those at every start. |
| **The birth time, which a file states of itself** | Chosen. Linux has no call that sets it. |

The stamp is made anew as the log grows, since `cp` over the folder in place, and `rsync`, leave an unchanged file alone. Its time is written twice, or bit rot on a quorum would look like copies.
A restored folder has no stamp until it runs, so it can be made on one machine and carried to another. The price: moving a whole board to new disks at once needs a restore.

## Syncing the head before receipts

A worker saved its head once a second, so a board that stopped at once could not export its last receipts' ballots.

| option | result |
|---|---|
| Let `restore` compare with each sequencer's committed size, which is synced already | No new sync. But under load a commit is nearly always ahead of every head, so it would refuse after most crashes, and no mirror can hold entries without a head. |
| Write the head into the sequencer's next sync | The head exists only after the commit's sync, so a receipt would wait for a later one: as serial as its own, and longer. An idle board has none. |
| Temporary file and rename | Two syncs. |
| **Two slots overwritten in turn, by the worker** | Chosen. One `fdatasync` with no change of size, off the sequencer's thread. |

No earlier sync can cover a head, so this is a fifth sync in a row on a ballot's way. `scripts/measure-board 1 500 10 healthy healthy` ran twice each way, with ten replicas on one ext4 disk,
and syncs counted by the JDK's `jdk.FileForce` event. Other work kept the load of the 32 cores between 35 and 80.

| | without | with |
|---|---|---|
| Syncs of all replicas in the run | 52,829 and 51,103 | 65,880 and 66,166 |
| Of those, of the head: one for each commit | 0 | 12,406 and 12,354 |
| That sync, p50; p99 | | 0.42 and 0.44 ms; 2.1 and 4.1 ms |
| Wait for a receipt in the second phase, p50; p99 | 22 and 32 ms; 39 and 61 ms | 24 and 33 ms; 42 and 77 ms |

So it adds a quarter to the syncs, and about half a millisecond to the median. The change in the p99 is smaller than the spread between runs, and was not resolved.

## The model

[The model](../docs/spec/closing-model.md) was written after the code, and has found no fault in it. Its first form kept "down" and "out of reach" as state, with a budget of three mishaps, and ran out of
3 GB at 22M states. Choosing who is silent at each question, and letting crashes be free, covers more in 5.2M, 1.3M and 8,102 states. All 19 searches take 17 s of CPU.

## Not fixed

- A quorum put back from disk snapshots, while every node that remembers more is out of reach.
- A receipt whose worker lost its disk, if all the others stopped before they had that head.
- A count that 0.3.0 began has no leaf hashes. It holds a second tally back, but writes no evidence for a shorter log.
- The survey asks the definition's workers, and not those that notices added.
