# Holding the roll and the tables

## The problem

Every node needs any member's roll key and standby entries, and a replica serves them with Merkle paths.
For 7 authorities that is 8 columns of 32 bytes a member: 1.1 GB at 4.2M members, and 10.8 GB at 42M. A node
must not use an entry that the manifest does not cover, yet it should be back within seconds of a crash. During an
authority's outage every voter asks for up to three paths, so paths are on the hot path just when the
cluster is weakest.

All figures here are from a 32-core AMD EPYC that other work was loading heavily.

## How much of the tree to keep

The files are memory-mapped as `MemorySegment`s, which have no 2 GiB limit. Memory holds the tree only above
blocks of members, and a path hashes its block again. The block's size is one constant in `Column`. CPU time for a
random path at 4.2M members, as the range of four runs of 100,000:

| members a block | path | tree for 8 columns, by arithmetic: 4.2M members | 42M |
|---|---|---|---|
| 1 (the whole tree) | not built | 2.2 GB | 22 GB |
| 16 | 5.8 to 7.5 µs | 134 MB | 1.3 GB |
| **64** | 17 to 20 µs | 34 MB | 336 MB |
| 256 | 59 to 66 µs | 8 MB | 84 MB |

64 won. Three paths then cost about as much as the HTTPS request that carries them, and every process on a
small machine can afford the tree. At 42M members a path took 19 to 20 µs, so size hardly matters.

## Restarting without trusting the disk

| option | opening the folder at 4.2M members, on 4 cores, JVM start included |
|---|---|
| Hash everything at every start | 3.9 s, and 12 s of CPU, all of it needed before serving |
| Keep a mark that says "checked" | not built: it trusts the disk, and a wrong roll key makes a node disagree with the others about a ballot |
| **Cache the blocks' hashes** | 0.9 s, and 2 s of CPU |

The cache is not trusted. It counts only if it leads to the manifest's root, and each block of the file is hashed
against it before its first use. So a restart reads 1/64 of the bytes, and still returns no entry that the root does not cover.

That alone had a flaw: a bad copy of a table beside a good cache would start well and fail in the middle of voting. So
the cache also lapses when the file's modification time changes. Only silent damage is left to be found at first use.
Audits never use the cache.

## Checking that keys are distinct

A hash set of 42M keys would take several gigabytes. Sorting each key's first 8 bytes is small, but a registrar
can craft valid keys that share a prefix, and make the check slow. So the check sorts salted 8-byte hashes, and
compares only the keys whose hashes collide. The member list's ids are checked by the same code.

## Drills run the real steps

A drill holds every credential, so it could build tables with fixed-base multiplications only. It runs the authorities' own
steps all the same: a table turned out to cost 23 µs of CPU a member, with the roll's check, so the shortcut would save little and
leave the real path less tested.
