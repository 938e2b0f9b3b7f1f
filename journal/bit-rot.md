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
- Key files are checked when read, and not scrubbed.
