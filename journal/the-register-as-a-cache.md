# The register as a cache of the authorities' journal

This page is about the registrar's side. [The specification](../docs/spec/journal.md) has the rules for claiming and appending.

## The problem

In 0.6.0 a change to the roll lived in the register, in [its backup](a-second-copy-of-the-register.md) and on the board. Each could go back alone, and each pair had its own repair. 63 of the 629 bug pages named that machinery, and each round of fixes bred more.
A stress test of the release then showed these on the real programs:

| fault | result |
|---|---|
| The board and her file were lost, and no counter had read the last amendments | One member cast two ballots, and another none ([B1540](bugs/B1540.md)). |
| Her disk was put back, with no backup attached | A confirmed correction and a late member were gone ([B1200](bugs/B1200.md)). |
| She exported twice from an old copy | A remembered replacement was dropped in silence, and the revoked code voted. |
| She exported from an old copy whose section had no spare left | Every later export failed, and two revoked codes voted. |

The last two were faults in the fix of [B1791](bugs/B1791.md), the release's last commit. So the repairs were deleted, and one copy was made the master.

## Who keeps the master

| option | why, or why not |
|---|---|
| Sealed lines in the public log | Its format is frozen, it is public for good, and it is lost with the board. |
| The replicas | Their quorums withstand liars better. But the journal would be lost with the board, which is the case to solve. |
| The authorities keep the whole register | It is 1.4 GB with every spare, at seven organisations. |
| Spares that follow from a seed | Every sent code would follow from her file. And the fault was in choosing the index. |
| **The authorities keep the journal's lines, encrypted** | Chosen, and the only one built. A threshold of them must be up for voting anyway. |

The price is that a correction needs a threshold of authorities where it needed a second disk, also before voting opens.

## Decisions on the way

**One write path.** Every write already went through one method, which opened an SQLite transaction. That now has the authorities store the new lines before it commits. A kill between the two leaves a transaction that the next command fetches.
The lines of an earlier release's file are simply lines that are not stored yet, so the migration uses the same path.

**Overtaken, and not merged.** If another copy has written since a plan was made, the transaction is rolled back and the command begins again, as after a kill. Every command could already do that.
Two writes must not begin again: erasing a code that has been printed, and ending a request whose code is on its way. Beginning again would revoke that code. They catch up and write regardless.
Two copies can write the very same line, such as `handing`. So each change has a random number, and a writer takes a stored change for its own only by that.
A long list can be overtaken again and again by a busy desk on another machine. It gives up after 30 plans, and keeps what it has done.

**Large changes.** A list of 10,000 promises about 2 MB of lines at once, and a transaction holds 1 MiB. Cutting lists at each caller would have ended "a mistake changes nothing for anyone". So a change is cut into parts, and counts once its last part is stored.

**The order of entries.** A restore needs the amendments in the log's order. The design had each command first post any entry that an interrupted command had left.
That would revoke one member's code because the registrar helped another, perhaps after the deadline. Instead the list in the clear is computed from the file: logged entries by their receipts, then the group that is about to be posted, then the stale ones. A transaction carries the difference.

**Readers do not claim.** A claim appends a transaction. Two idle desks that each claimed every 5 s would have filled the store by answering each other.

**No second journal by accident.** If every authority has lost the journal, a copy from before any change looks like a new register. A mere `lookup` on it would have begun a second journal, which the newest copy can never follow.
So a file's first write looks at the board, and if that shows amendments it begins none, and asks for `roll repost`. At first `roll correct` did not look, and a model that checked the release found that it lost a late member in silence.
A second journal can still begin if the board is down too, or the lost one held only corrections and staff.

**The staff.** The desk's file exists before the register, and takes removals while the authorities are down. So it cannot be a plain cache. Its lines can be taken twice and in any order: each name has a version, and each line of the log a key.
Replaying a queue of unsent changes was the first idea. A snapshot would bring back the queue, with the addition of a clerk who was removed since.
The log stops going to the authorities once the journal has 32 MiB, half of the least room, so that failed sign-ins cannot crowd out the roll.

**Signing in with no authority.** A desk that starts cannot tell a snapshot from its own disk, so it lets nobody in until it has compared. That would lock out an organiser who needs the desk to start the nodes, and everyone after the nodes are off.
The exceptions are an organiser while the file has no journal, a desk that has seen the close, and a password that is given while the desk runs.

**Spares.** The next is the lowest free one again. [Taking them from the upper half](lost-spares.md) after a restore only made a collision less likely.

## Speed

`RegisterBenchmark` has 7 authorities and 10 replicas, 60 ms apart. [Performance](../docs/performance.md#changes-of-code) has the method and the present figures.

| step | one code at the desk | one by the command | a list of 10,000 |
|---|---|---|---|
| 0.6.0, with no backup attached | 562 ms | 677 ms, with erasing | 134 s |
| The journal, and groups of 256 | 838 ms | 1,281 ms, with erasing | 41 s |
| The board's head is asked for during the claim | 795 ms | 995 ms, and 1,066 with erasing | 50 s |

Each row is one run on a busy machine, so the lists' 41 and 50 s are noise. A second run of the last row gave 901 ms, 1,306 ms and 47 s, and the cause of that rise was not found. The list gains because 256 entries share a round of ordering, where 32 did.
One code pays four appends, for `promised`, `entry`, `held` and `handing`, and one round trip to see that the process is still the writer. A command also pays for its connections and its claim.
Asking for the board's states during the claim would save one more round trip, and was not built: states that are older than the journal make a logged change look lost.

The benchmark ran twice more at `c34220d4`, with a list of 256, on three cores that ran nothing else while the machine's others were busy. Nothing had been changed for speed.

| median of 20, and the worst | first run | second run |
|---|---|---|
| One code at the desk, ms | 796, 847 | 788, 815 |
| One by the command, ms | 984, 1,023 | 983, 1,050 |

So the command's median is just under 1 s, without the start of its JVM, and its worst is not. The earlier 1,306 ms did not recur. Two more round trips could go, and neither is safe.
Storing `promised` and `entry` together would let a liar post an entry from a transaction that was later replaced. Storing `held` and `handing` together would mark a code as perhaps gone although its file could not be written.

## Tests

| deleted | its faults are now in |
|---|---|
| `LatestBackupTest` | `StoredJournalTest` for an absent, hanging or failing store, and for a kill at each request. `OldCopyTest` for snapshots. `RegisterBackupTest` for root and the disk that is not mounted |
| `RecalledChangesTest`, `UnknownMembersTest` | `OldCopyTest` and `OneFileSufficesTest` |
| `BookBackupTest`, `AbsentBackupTest` | `BookJournalTest` |
| `FreeSparesTest`, and the tests of the stamp and of the backup's notes | They tested the insides of what has gone |

`RegistrarModelTest` plays all of these losses in seeded stories, with one registrar and with two.

Two faults of the new code were found by these tests. After a rollback the process still took itself for the writer, and so never fetched the change that had overtaken it. And a command on a copy with no transactions caught up without a claim, so an emptied authority was not refilled.
