# A roll of 40 million

The targets: set-up within 10 minutes on four cores for each party, and workers within 4 GiB of memory and 8 GiB of data with 10M ballots. All figures are from a busy AVX-512 machine.

## A worker's order

A worker kept each ballot's leaf hash and batch twice: 70 bytes in the file `order`, and 110 in scratch files for the tree and the batches' names.

| option | verdict |
|---|---|
| Read the leaves from `order`, and keep only the tree's top in memory | Least memory. But rot in the file then has no second copy, so a receipt would fail or wait for the sequencer. And a start must not overwrite the saved history with another. Not built |
| Smaller scratch files | Keeps the stop that [damage to them](bugs/B34.md) causes. Not built |
| **One file, and a small copy in memory** | Chosen. The file is mended from memory as before, and the scratch files had to fit in memory anyway |

The tree keeps the leaves, and the subtrees from 16 leaves up. The file and the memory name a batch once in each bundle.
A throwaway program put 10M entries into the index and the file of an election of 40M members, with a heap of 2 GiB. The runs alternated.

| batches of 50 | before | after | after, with batches of 1 |
|---|---|---|---|
| Disk | 1,801 MB | 348 MB | 700 MB |
| Resident memory, without mapped files | 0.49 GB, and 1.10 GB of scratch files | 0.87 GB | 1.22 GB |
| CPU for an entry | 825, 857, 683 ns | 611, 602, 564 ns | 681 ns |
| CPU for a receipt's path | 1.7, 1.7, 1.3 µs | 5.9, 5.0, 5.3 µs | 4.4 µs |

So a receipt costs 4 µs more, and the system can no longer page the order out. A whole replica with 10M entries restarted in 13.6 s before and 13.5 s after, in one run each on two cores.

The bundles now decide what fits. By arithmetic, 10M ballots of 2,878 bytes at 1.4 copies need six workers in each replica to stay within 8 GiB: 7.2 GB each, where it was 8.6. The roll adds 1.3 GB if it is on the same disk.

## Set-up

The commands of `scripts/measure-set-up`, on three cores with a heap of 8 GiB, and with three authorities, since no step's cost depends on their number. One run each.

| party | step | time |
|---|---|---|
| Each authority | `escrow-key`; `sign` | 32 s; 32 s |
| Organiser | `assemble` | 33 s |
| A node | opening the election with its cache; without | 2.2 s; 13 s |
| Registrar | `roll check`; `roll publish` | 72 s; 182 s |
| Registrar | `roll issue` | 1,026 s, while other work shared its cores for the first 6 minutes. The codes have 7.8 GB, and the register 7.3 |

With a heap of 2 GiB `roll check` ran out of memory. **The registrar misses the target.** `roll issue` first reads the list twice and checks every code, which took 212 s. Then one thread feeds SQLite's index of words.

That index was built in pieces of 64 MB, on the guess that fewer pieces mean less merging. Sorting a piece that large misses the cache. A throwaway program stored 1M members with 23 words each, once with each setting:

| pieces | merging | µs a member |
|---|---|---|
| 64 MB | gradual | 22.1 |
| 1 MB | at 32 pieces, which leaves many for each search to read | 11.8 |
| **1 MB** | **at 256 pieces, and all into one at the end** | 14.8 |

That row for `roll issue` has the last setting. For 500,000 members the whole command took 24.5, 24.8 and 29.2 s before, and 19.1, 22.8 and 21.5 s after, in turn. The later build also has cheaper arithmetic.

To go much lower, the index would have to be split over several files, or built after the codes have gone out.

## The tally and the audit

Finding the counts of 10M ballots on this roll took 9.0 s on four threads with no table, in one run. A counter's table shortens that, and by extrapolation takes about ten minutes of one core.
Before the live election below, we extrapolated. From [4.2M](audit.md#in-parts), the audit would take about 70 s on 32 cores. From [the same size](settled-history.md#figures), a wiped replica would need about 260 s of a link of 1 Gbit/s.

## A live election

The figures above are of parts, or extrapolated. One machine has neither the disk nor the cores to cast 10M ballots.
**In a live election of that size, do six workers for each replica stay within 4 GiB and 8 GiB, and how long do a rebuild, the tally and the audit take?** Four replicas and voters in booths are the smallest rig for that.

It ran once, on 7191dd6e, and every promise held. [Earlier figures](earlier-figures.md#ten-million-ballots-on-a-roll-of-40-million-before-060) has the figures.

- The workers had three cores and 12 GiB, with the heap that a machine of 4 GiB would get. So the run shows what they use, and not how they fare with a small page cache.
- Their own memory was 1.1 to 1.3 GiB, beside the mapped roll. The wiped replica's workers had 1.5 to 2.2 GiB after the rebuild.
- The data folders had 7,270 to 7,301 MiB after the close. Their peak was not measured. With the roll on the same disk they would pass 8 GiB.
- The rebuild took a quarter of the estimate, which was for one link. Six workers fetched at once, with no distance.
- Under a third of the record lay in memory for the audit, since the disk was too small for it.
