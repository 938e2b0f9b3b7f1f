# Leads on the close and the operators' commands

Models, as testers, left these leads after release 0.6.0. Each was seen once, or only read. "Read" below means that nobody ran it.

| lead | how it ended |
|---|---|
| `node INVITATION` waits for a coordinator that has ended | A bug: [B1303](bugs/B1303.md). |
| An old data folder's hold replaces a newer one. A stance is dated by the operator's clock | Bugs: [B1302](bugs/B1302.md). |
| `extend` writes the hold on the old machine of a moved counter | Read. A time that she signs now reaches that counter as [a stance](bugs/B121.md). A withdrawal does so only if the counter has no hold of its own, and the command says which file it wrote. |
| After `notice move`, "the same options" fail with `--listen OLD=...` | Read. The node rightly refuses an address that it does not serve. The command and the manual now say to change it. |
| 0.5.0's `extend` against an upgraded counter, and 0.5.0 on a migrated folder | Not changed: old programs need not work with new nodes or files. |
| `roll backup --out` makes missing folders | A bug: [B1210](bugs/B1210.md). |
| With only the board off, `status` says that the count has no authorities | A bug: [B1521](bugs/B1521.md). |
| One replaced code in a section of one makes counters wait for `authority confirm` | Read. It is meant: all of that section's first codes are then withdrawn, and the wait loses nothing. |
| The board dies between a confirmed change and the authorities' saving of its head | Read. `restore` goes by [the replicas' marks](bugs/B968.md), which need no authority. |
| A restarted monitor forgets a certified head that no replica explains | Fixed with [B934](bugs/B934.md): it saves every such head. |
| With all replicas off, a counter's later head waits, which the manual called a fork | Read. The monitor says "may have", and the manual says so only of a head that waits while they are up. |
| An outage begins after `close` has heard enough authorities | Fixed with [B965](bugs/B965.md). `WaitForMembersTest.afterAnOutageMembersGetTheirNextTries` covers it. |

## Commands that sign or post

Each case ran once on the real programs, with two authorities and one replica. No command's word contradicted what had happened.

| command | read-only or full disk | SIGTERM | as root, with a strict umask |
|---|---|---|---|
| `election extend` | Signs nothing, and says so | After its announcement: "may still take effect" | [B971](bugs/B971.md) |
| `election extend --withdraw` | The running counter takes it | The same | Every file is its folder's owner's |
| `notice add-server` | Sends nothing, and says so | The same | The same |
| `close` | Closes: it writes nothing | While it waits: "has changed nothing" | It writes nothing |
| `replica restore` | Fails before it retires anything | At three steps: it says which side it was on, and a further run finishes | The folder is its parent's owner's. Its lock file was root's, which is [B1016](bugs/B1016.md) |
| `authority confirm`, `replica start-late` | They write nothing. For a node that freezes, see [B1630](bugs/B1630.md) | At the question: "has changed nothing" | They write nothing |

## Pages that disagreed

| about | the code | settled |
|---|---|---|
| 63 or 64 replicas | The formats take 64, and `election define` refuses more than 63 | The consensus page says both. |
| A quorum of 6 replicas | Consensus takes 5, and a head 4. Any two of either share an honest replica | The consensus page names both. |
| The sizes of a ballot and of the election folder | The larger ballot, and the smaller folder | The table of disks was version 2's, and a quarter too low for workers. It is recomputed from the specification. |
| Until when an extension wins | Until the close is signed, which [no design can improve](bugs/B765.md) | The manual says so where it gives the command. |
| Keeping `codes.csv` | Only `--again` and reminders with her own link need it | The page on mail says so. |
| What clerks can do | Less than the commands | The manual no longer says "the same". |
| What the second verifier leaves out | `sections` too | Its README says so. |
