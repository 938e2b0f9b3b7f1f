# A desk for many votes

## The problem

With [standing services](standing-service.md), operators needed no shell for a vote, but the organiser's technician still did. She started a desk for each vote, with its own password and port, and hosted each site.
A desk also asked the board every 5 s, so its vote never slept.

## One vote's pages under a desk of many

Each vote is the same folder, `VoteDesk` and pages as at a desk for one election. Only the sign-in, the list and the site's port are new. These options were weighed, and only the first was built.

| option | for | against |
|---|---|---|
| **A prefix, `/votes/NAME/`, that pages do not know of.** `PageCall` takes it off the path, and puts it before links and redirects | No page changes, and no new page can forget it | It rewrites the rendered HTML. That is safe only since users' quotes are escaped |
| The prefix as a slot in every template | Plain | One forgotten slot sends a form out of its vote |
| The current vote in a cookie | No change of addresses | Two tabs would post one vote's form to the other |
| A process for each vote, behind a proxy | Heaps and crashes are apart | A JVM for each vote |

**No index lists the votes.** They are the folders under `votes/`, and each appears in one rename. The list reads only each one's election file or manifest. It must not open a register, since closing any handle on that file drops SQLite's locks for the whole process.

**The staff are the desk's, and each log is its vote's.** Copying the staff into each vote's book would let another machine take a vote over with the same passwords. But a resting vote's copy at the authorities would keep a clerk who had been removed.

**Names are random.** Numbers would let a stranger find every vote, and keep all awake.

## The codes follow, and the mail does not

Operators may agree days later, so the desk makes the codes and the site when the last one has. That fixes the vote, which is why the set-up's page shows the summary above its button.
Mail cannot be taken back, and she may want a sample first, so it waits for her. A file, `election.pending`, tells a restarted desk to go on asking.

## Resting

Three minutes after the last page, the desk closes a hosted vote's watch, and opens it at the next. Closing the whole vote would have been simpler, but would forget letters that she is still printing.
The lights run only while members read the site, and wake nothing. A vote with a members' port never rests, since members use its register at any time.

## The trial

A model drove Chromium by a script, and read the screenshots. Five hosts, the desk and the browser were separate processes on three cores of a busy machine, with three authorities and four replicas in each vote.
It held an annual ballot of 5,000 members in three regions, its run-off, and three votes of 60 members that overlapped it. One organisation was killed for good and swapped, and the desk was killed while it asked. The votes had one to three ballots each, and only the annual ballot was counted.

| step | seconds |
|---|---|
| A new vote, and checking 5,000 members | 5.8, 5.3 |
| From **Ask the organisations** to the codes and the site, cold | 11, 14 |
| From there to the first member's receipt | 7.8, 9.0 |
| Both, for 5,000 members, with the processes warm | 10.4, of which 4.6 to the site |
| A ballot with one organisation dead | 3.4, 3.6 |
| From restarting the killed desk to that vote's site | 17 |
| A ballot in each of three votes at once | 14 |
| A resting vote's first page | 1.9, or 11 with every host off |
| From the end of the grace period to the result, with one authority dead | 40, of which the counters waited 30 for it |
| **Hold a run-off**, for 1,667 members | 1.1, and 11 from asking to a receipt |

Two figures are two runs. The first run ended early, by a fault in the script.

| what was worst | what changed |
|---|---|
| The page said "Voting has closed", and its button failed with "try again after the close" | It waits for the grace period and the count |
| After a swap, a draft still had the dead organisation, in two lists at the foot of a long form | **Use my usual organisations** |
| The one step that cannot be undone showed nothing of what it would fix | The summary is above the button |
| Nothing led from one page to the next | A link does |
| Members' data stayed for ever, unless someone had a shell | **Delete the members' data** |
