# Sections and weights, from end to end

Version 3's format had sections, weights and merging, but no command made them and no result showed them. A trial as a federation's officer let one member vote in
all twelve regions, and a column of weights was ignored in silence.

| question | options | taken |
|---|---|---|
| How does a registrar know the list's columns? | Options on each command, which two registrars or the help desk could give differently. The election file, which a registrar who joins over the network does not have. A term of the definition. | Term `0x21`. |
| Where is a member's section stored? | In the registrar's file, or nowhere. | Nowhere: her index gives it. Two registrars' commitments cover each member's band, since lists with equal counts and two members swapped would give halves of codes that do not fit. |
| Papers | Named by the organiser, or derived. | Derived: a run of questions with the same sections. |
| Which section is too small? | Any below `minimum_group`, which would refuse a small society that merging protects. Or only where a question and a weight have too few members in the whole election. | The second. |
| The waiver | One for the election, or one for each band. | `public` and `public_weights`, off by default, and told to those members. They are for block votes, which no merging hides. |
| A quorum with weights | Default to ballots, or to weight. | Neither. Either default decides some elections wrongly without a word. |
| An empty weight | 1, or refused. | Refused by its line. So is `5.000`, which is five thousand in German. |
| Spares of a band | The election's rule of at least ten would let a registrar add ten voters to a band of one heavy delegate. | That rule, but no more than its members. |
| Revocations in a section | The election's rule allows as many as the spares, which is all of a section of three. | That rule, but at most half. |
| The counters' consent | For each band, which one lost code in a band of one would trigger. | For each section, and for each weight over the whole election. A section of one member still triggers it. |

## Measured

`workloads/sections.json` has 300 sections of 11 to 3,283 members, three weights, a killed authority, a paused site, a site cut off and a wrong opening. In one run its 16,021 ballots formed 86 groups,
each equal to its receipts, and the tally came 3.6 s after the close. Fifteen busy cores were too few for its 400 ballots a second, so its waits say nothing.

No drill has had 4.2 million ballots. `TallyBenchmark` times one counter's arithmetic for that weight in 300 groups, on four threads of a busy machine:

| weight cast | median and worst of seven | with no table |
|---|---|---|
| 4.2 million | 3.1 s, 3.8 s | 3.1 s |
| 7.4 million, which is 4.2 million members with the drill's weights | 3.9 s, 4.5 s | 5.3 s |

## What merging costs

300 sections became 86 groups at a turnout of 80%, since every weight in a group needs ten ballots, and one member in a hundred had the heaviest. The guide advises few and common weights.
