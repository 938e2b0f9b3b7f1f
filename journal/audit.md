# The audit

The target was 4.2M ballots in 60 s on 32 cores, in 2 GiB of heap. The log is over 9 GB, so it has to
stream, and nearly all the work is curve arithmetic that must not wait on one thread.

## Shape

The unit of work is one bundle of 256 entries. It is what the record serves and what one hash
authenticates, and at about 5,000 points it is also a good batch. Any core fetches, hashes, verifies
and sums a bundle. One thread then takes the bundles in log order, for the rules between entries: a
bit for each member, the order of kinds, and merging the sums. Because faults surface in that order,
a spoiled record names the same entry on every run. Other batch sizes were not tried.

The level 0 hash tiles are not needed to authenticate full bundles. The audit reads them anyway,
since others build proofs from them, and a record with a wrong one should not pass.

## Measured

`LargeRecord` (test code) wrote 4.2M valid ballots of 18 answers from 4.2M members, with the log left
open; close and openings add a fixed amount of work. The machine had 32 AMD EPYC cores without
AVX-512 and ran nothing else. Commit 5698bd6, `-Xmx2g`, the record just written, three runs each:

| source | whole command | of which entries | CPU time |
|---|---|---|---|
| folder | 34.9 to 36.3 s | 31 to 32 s | 1,003 to 1,031 s |
| the JDK's `jwebserver` on the same machine | 54.3 to 56.4 s | 48 to 50 s | 979 to 994 s |

From a folder the cores are about 90% busy over the whole run. Over HTTP the audit uses no more CPU
and takes longer, so it is waiting for bytes. The likely limit is that server, which handles requests
on one thread; this was not profiled.

The first version never started the group's vector back end, and a profile showed the scalar field's
multiplication on top. Only the servers had been calling the warm-up.

## In parts

Verifying a range needs no other range, so machines can share it. The question was what a part hands to the merge.

| option | verdict |
|---|---|
| Sums, subtree roots and a bitmap of members | The merge could not tell whether a ballot came before its spare's activation, and would need a second statement of the rule |
| **Sums, each ballot's member in order, and the other entries whole** | Chosen. It has 4 bytes a ballot, and the merge is the whole audit's own walk, so their reports are the same |

A part's range follows from its number and the head's size, so a gap or an overlap cannot be written down. The merge verifies what follows that head, so parts can be made while voting is open.

`LargeRecord` wrote 4.2M ballots of version 3, of 2,878 bytes each, with the close and four openings and no file `result`. So these times include the search for the counts.
The machine had 32 AMD EPYC cores without AVX-512, and ran nothing else. The record was in its page cache, and the runs alternated.

| | before | after |
|---|---|---|
| The whole audit | 30.9, 29.2, 31.9 s | 29.9, 27.4, 30.0 s |
| Of that, the entries | 26, 24, 27 s | 24, 23, 25 s |
| Four parts at once, each a process on eight of the cores | | 33.2, 27.0, 29.7 s |
| Their merge, on eight cores | | 5.5, 5.8, 5.8 s |

The whole audit was already spread over threads. Its ranges overlap, and any gain is from cheaper arithmetic that came between the two commits. Parts gain nothing on one machine, and were not run on several.
Each part hashes the whole roll. The merge checks the roll's keys and finds the counts, which more parts do not shorten.

## Spoiled records

Changing a byte of a record tests SHA-256 and nothing else. So `SpoiledRecords` holds all the keys,
spoils one thing, and then has the member sign the ballot again and a quorum sign the new tree. The
logs with a spoiled ballot are left open, so that no opening gives the ballot away. Each expected
verdict comes from how the record was made, not from running the audit.

The tests found one fault in the mirror. It compared its stored head with the source's by asking the
source for tiles, which a source that is behind does not have. It now uses its own tiles when its
head is the larger.

The set has a gap: the seal covers `f`, `z1` and `z2`, so those three records fail at the seal and
never reach the bit or sharing equation. The TypeScript verifier's tests forge sealed false proofs.
