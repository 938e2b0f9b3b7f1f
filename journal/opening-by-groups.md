# Opening by groups

**The problem.** In version 2 an authority opened one scalar a lane: the sum of its masks. Version 3 has escrow slots, whose shares are points, and it must not show
the fresh and the escrow sums apart. It also has sections and weights, so that a result may be given for groups which are known only at the close.
[The specification](../docs/specification.md#7-the-log-and-the-tally) has the format. This page has the choices in the counter, the audit and the set-up.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| What a counter adds up | One sum for each band that has a ballot. Weights and groups are applied once, at the close | Weighting each ballot costs a multiplication a point. Sums for all bands in every range would make 300 sections cost as much in a range of ten ballots as in a full one |
| Escrow sums | Absent until an authority has an escrow slot in that band | Always present: 126 more points a band, in each checkpoint and each reply of a shard |
| Checking a shard's reply or a checkpoint | One commitment over all bands, each with a random factor | Version 2 made a trial opening. That is now a proof for every part, and 0.35 s with 300 sections |
| An opening of more than 1,024 cells | Parts, each with its own proof and its own first `t` openers | One entry, which would hold about 110 sections of 18 questions |
| What a counter saves before it posts | The first part alone. It names the head, which is all that must not be forgotten. After a restart the other parts get new proofs of the same points | All parts, in a new file format. It would buy nothing |
| When a counter has opened | When the log has a right opening of each part in its name | Comparing bytes, as before. Two right proofs now differ |
| The log's limit on openings | Four for each authority and part | Four times the parts for each authority: retries of one part could crowd out another |
| The counts after a restart | Kept in the checkpoint, and checked like anybody's hint | Trusting them, or searching again with no table |
| The search's table | Built by a thread that rests three times as long as it works | `Thread.setPriority`, which does nothing on Linux |
| An authority's step in set-up | A small signed file with its escrow key, which names the roll too | The key and its proof alone. Anyone can prove some key, and the other authorities would sign that draft, and then no second one |
| `election table` | Kept as a second name of `election escrow-key` | |

`Teller` judges each opening once and keeps the counts. Before it, a counter judged all openings again at each new entry. That was one commitment each, and would now be a search each time.

## Measured

`scripts/run-test-program TallyBenchmark 4200000 SECTIONS THREADS` times one counter's arithmetic from the close to the result: its own opening, the check of four, and the search.
A few heavy ballots stand for the turnout, since that work depends only on the weight cast. It leaves out the network and the counter's polls.
These are from four cores of a busy AVX-512 machine. The first column has seven tallies, and the others one.

| sections | threads | with the table: median, worst | with no table | with a right hint | of which proofs |
|---|---|---|---|---|---|
| 1 | 4 | 0.53, 0.72 s | 2.9 s | 0.10 s | 0.10 s |
| 1 | 1 | 1.43, 2.23 s | 9.7 s | 0.10 s | 0.10 s |
| 300, of sizes 1, 1/2, 1/3 and so on | 4 | 4.3, 4.8 s | 4.5 s | 1.1 s | 1.0 s |

The table took 15 to 17 s of one core, so a counter has it about 70 s after it starts. It does little for 300 sections, whose groups are small.

## Found on the way

- A majority was worked out as `voting * numerator` in a `long`. A weight may have 52 bits and a numerator 16, so it now divides first.
- An election file cannot list sections yet, but a definition from another program can. The summary that authorities sign did not show them, so a weight could have been signed unseen. It shows them now.
- Counts that wait behind a slow shard were bounded at 4,096, "a few kilobytes each". With 300 bands each may be megabytes, so the bound is now on bands.
- The first example of merging in the tests was wrong. Two groups were level, and the tie went to the first, as the rule says.

## Faults that were planted

Each was put in alone, and failed the test beside it.

| fault | test |
|---|---|
| `Post` lacks the escrow slots' `Enc`; anchors do not subtract the veil's offset | `EscrowTallyTest.all35SetsOfFourCountAll64EscrowSets` |
| An escrow key's proof is not checked | `EscrowKeyTest.aScaledKeyIsRefused`, `aCopiedKeyIsRefusedWithEitherProof` |
| That proof does not name the authority; it does not name the definition | `aProofForAnotherElectionOrAuthorityIsRefused` |
| Equal escrow keys pass; a signer does not look for its own key | `twoAuthoritiesCannotShareAKey`; `anAuthorityDoesNotSignAKeyThatAnotherPutInItsPlace` |
| A hint's range is not checked; its point is not | `EscrowTallyTest.aClaimedCountCannotBorrowFromItsNeighbour`; `aWrongHintIsIgnored` |
| Every group's factor is 1; the proof adds its lanes together | `GroupOpeningTest.anOpeningThatMovesAVoteBetweenGroupsOrLanesIsWrong` |
| `ctx` lacks the opened points | `theFactorsOfTheGroupsFollowFromTheOpenedPoints` |
| `Eph` is not weighted | `eachGroupHasItsOwnWeightedCounts` |
| A thin class with no peers gets no partner; a merged group is not looked at again | `MergingTest.noClassStaysThinWhileAnotherGroupHasABallotOnItsPaper` |
| Classes go by weight before paper | `theGroupsAreThoseOfTheSpecificationsSteps` |
| The nodes' rule takes a replacement across bands; the audit's does | `SectionsTest.aReplacementAcrossBandsIsRefused`; `AuditTest.everyRecordGetsItsVerdict` |
| The audit passes over an opening of another version | `AuditTest.everyRecordGetsItsVerdict` |
| Version 2 is read as version 3 | `VectorsTest` |
| A counter posts again the parts that are logged | `SectionsCounterTest.aCounterThatStopsBetweenItsPartsPostsOnlyTheRest` |

## Left

- No command makes an election with sections. `CredentialSeed.rollOrder` shuffles within bands, given each row's band, but the registrar does not read a band from the member list, and picks a spare without regard to one.
- The limit on revocations and the counters' consent go by the whole roll, and not by section.
- `quorate result` decides by weight, but does not show the groups. `audit --json` and a counter's `/result` do.
