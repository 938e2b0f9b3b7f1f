# A long run, with an upgrade on the way

Nothing had run for more than a few minutes, though an election lasts 48 hours. We asked whether a node's memory, files, threads and disk stay level, and whether an election survives the upgrade from 0.6.0.
[`quorate drill long`](../docs/drills.md#a-long-run) ran once with its defaults, at bac550b7, on six cores of a busy Xeon.

**Every promise held, with 117,417 ballots in 68 minutes.** Release 0.6.0 ran the first 468 s. Every node was then killed, in a pause of the voting, and began again on its data.
There were 72 faults: 25 cut-offs, 21 pauses, 9 lies, 7 kills, 6 wiped disks and 4 disks put back. The board logged 204 amendments. It had no quorum eight times, and each backlog was gone 4.5 s after the fault at the latest.

The table is of the four authorities and three replicas that were not restarted after the upgrade. It compares the middle of the night, at 52,073 entries, with the last evening's peak, at 105,000 to 118,000.

| | an authority | a replica |
|---|---|---|
| Live heap, MiB | 87 to 88, and then 80 to 92 | 31, and then 33 to 70 |
| Resident memory outside the heap, MiB | 123 to 147, and then at most 2 more | 126 to 131, and then 10 to 12 more |
| Open files | 131, and then about 175, with members connected | 129, and then 133 |
| Threads | 52, and then 51 | 76, and then at most 78 |
| Disk for each entry, bytes | 32 | 2,987 to 3,170 |

- **A replica's heap did not grow.** Its readings rose and fell between 31 and 70 MiB. In one of 68 MiB, 36 were fillers, which the collector leaves in place of dead objects and counts as live.
- **A replica's native memory rose by about 185 bytes an entry.** We did not find out whether that is compiled code and the allocator, which level off, or a cost of each ballot. If it is the latter, 4.2 million ballots take 780 MB.

The clocks ran at their usual speed. So the run crossed a night with no voters, but no renewed certificate, rotated log or wrapped counter.
