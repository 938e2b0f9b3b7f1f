# Bit rot

## The problem

Release 0.2.0 treated a bad record as a torn write, and cut the file there. That is what an old disk looks like, and the protocol
survives f old disks. But rot is not bounded by f: it gathers unseen on every disk, and a restart of all reveals it at once. One flipped
bit in each `chain` left a board that was ready, agreed, and had lost receipted ballots. `BitRotTest` showed 20 entries of 25.

The simulator had corrupted disks all along, and passed, because it counted each as one of the f.

## What was built

- **Never cut.** Readers step over damage, and whatever lies beyond a gap waits on disk. The replica with the earliest gap fills it from the
  others, takes up its own tail, and can then serve them. So any record that is whole somewhere comes back.
- **Stay unready.** We expected to add a floor to consensus. None was needed: a replica that holds a finalization whose block it lacks was
  already not ready. So the highest finalization on disk is simply handed to it. A file that lost its end shows no gap, hence `reached`
  for sequencers and `record/checkpoint` for workers.
- **Repair by appending.** Overwriting in place fails for `chain`, whose records differ between replicas. Moving the tail aside and restarting the
  sequencer was the other design; it copies gigabytes and takes the replica out for a single bit.

We first guessed that two replicas would never lose the same stretch. The independent check flipped one bit in the first stretch of each, at different
offsets, and none had a whole copy to give: the original fault again, at 80 KB instead of a file. Smaller records would only move the problem. Two damaged copies
are now cut at the widest gaps between their differences, and the few combinations are tried against the digest, which a label in a separate record keeps across restarts.

A search for the next record could land inside a body, where a ballot may hold bytes that look like one. So a record whose length is
sound is stepped over whole, and only a bad length starts a search.

## Damage in every copy

Release 0.3.0 spliced only stretches. We had reasoned that bundles were safe because they are pieced together entry by entry, and that batches
and commits are small and young. All three guesses failed once the same thing was damaged at a different place on each of four replicas:

| damage | what followed | why |
|---|---|---|
| One sector of a bundle | 212 of 256 ballots lost | A zeroed length hides every later entry of its copy. |
| One bit of a batch | A ballot lost, and `/health` back at 200 | A record that failed its checksum was forgotten, or cut as a torn tail. Health counted only the unfilled bundle's batches, and tolerated four late bundles. |
| One bit of a commit | The board stopped, and so did `mirror --saved` | The same forgetting. In the last commit, after a crash, the board went on without the ballot. |

`CopyMerger` now serves all four kinds. The options were:

- **Splicing alone**, as for stretches. It doubles its tries with each damaged place, so it stops at six.
- **A vote alone.** It mends any number of places, but two survivors always tie, and so do three honest copies and a liar who sides with the damage.
- **Error-correcting codes in each file.** They would need no peer, but change every format, cost on each write, and do nothing for files already written.

So it votes first and splices pairs second. The hard part was lining the copies up, since segments and chains differ between replicas, and the
frame that says where a record lies may itself be damaged. Each kind is found by something inside it that the asker already knows: a batch by any quarter of its digest,
a block by its round. We first meant to find a block by its parent's hash, going forwards. But then nothing vouches for the first of two damaged
blocks, and the genesis is all zeros, like a lost sector. Going backwards from a finalization, every step has a trusted hash.

A torn tail and a damaged last record look alike, so neither is thrown away. A finished segment is not cut at all. `chain` must be cut before it can grow, so its tail
moves to `chain-tails`. A finalization found there counts if its signatures hold, which keeps the replica unready until it has that block again.

Health now has one more rule, with no tolerance: a search of every replica that fails makes the worker `damaged`.

## The roll and the tables

A block of 64 entries was hashed once and trusted afterwards. The first idea was "check again before blaming anyone", but blame has many
shapes: a halt, a penalty, a final refusal, a lost session. Never returning a wrong entry needs one place. Hashing the block at each lookup is 127
hashes, a sixth of verifying a ballot, so a CRC taken when the block was hashed stands in for it. A failed lookup is an error of this node and no verdict, so the batch
that met it is tried again, here or elsewhere.

## Restoring from a mirror

A restored board needs a block to go on from, and its old votes must mean nothing. A new signing domain for each restore would have needed every
wiped replica to learn it. A made-up block at a round far above any real one does the same with no change to consensus, and a wiped replica
learns it as it learns any stretch.

`restore` refuses a copy that is older than a head that any running node shows, and has no option to go on regardless. That would drop receipted
ballots, and the counters would take it for a fork, which it is.

A survivor that has restarted has no quorum, and so no current head, though it may hold the only copy of the last ballots. It shows its saved head under
another name, which `restore` and `mirror --saved` read and no voter does.

## Not covered

- A scrub reads through the page cache, since direct reads need a JDK-internal option. It finds a bad sector only after the page has been dropped.
- A stretch that is damaged at the same bytes in every replica, and whose blocks are gone, needs a restore.
- A copy whose damage covers the bytes that it is found by takes no part in the vote.

[B1064](bugs/B1064.md) has what came later for `journal` and for key files.
