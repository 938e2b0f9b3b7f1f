# Leads on results, paper and the monitor

Models, as testers, left these leads after release 0.6.0. Each was seen once, or only read. "Read" below means that nobody ran it.

| lead | how it ended |
|---|---|
| A join of `sections.csv` with `groups.csv` loses the paper votes | A bug: [B1043](bugs/B1043.md). |
| With paper, `result --replicas` blames replica 1, and the desk cannot publish once the nodes are off | Bugs: [B1241](bugs/B1241.md). |
| Wide tables lose digits or print a letter to a line. `audit` states no quorum, and rounds 9.96% up to it. Schulze's "beaten" is unexplained. Shut and empty sections are not printed | Bugs: [B1045](bugs/B1045.md). |
| The refresh shuts an opened section | A bug: [B1041](bugs/B1041.md). |
| With unequal weights, stand-ins may not leave the real papers | They [no longer start from them](withheld-paper-figures.md). `StandInVotesTest` has unequal weights. |
| The search for stand-ins may give up | A bug: [B1243](bugs/B1243.md). |
| "Access denied" is read as "no paper counts" | A bug on a disk: [B1607](bugs/B1607.md). A web host's 403 still means no file, since many answer so. No decision is then given. |
| The monitor forgets a certified head that no replica explains, and saves none while one waits | Read. `Monitor.settle` now saves every certified head, waiting or not. |
| With the replicas off, a counter's later head waits, which the manual called a fork | Read. `--once` exits with 1, for "could not tell", and the manual says so only of replicas that are up. |
| `--move`, `--new-id` and lists void a posted envelope too | Read. Each posts the same replacement, which [an envelope follows](envelopes-and-new-codes.md). `EnvelopeOwnersTest` has the moves. |
| Ties by Borda or Schulze show a withheld paper | They cannot: stand-ins are made without the papers. `StandInVotesTest` has over 50 ties by each method. |
| A wrong opening, a close at the deadline, or seven authorities, each with paper | Not tried. |

[The page's own leads](leads-page.md) and [those on the close](operators-leads.md) have their own entries.
