# Withheld paper figures

With too few papers, the signed file holds stand-in counts that give the same decisions. They were a random walk from the real papers, and three times a model found papers that the walk did not leave ([B731](bugs/B731.md), [B810](bugs/B810.md)).
So the rule is now that they depend only on what is public anyway: the online counts, the envelopes' weight and the decisions.

| option | outcome |
|---|---|
| More kinds of step in the walk | Tried twice. Each mended the known case, and gave no reason to trust the next. |
| Draw random papers until they decide alike | Not built. Where a paper fills 10 of 20 places, one draw in 184,756 would do, and with ties far fewer. |
| Publish the decisions alone | Not built. It needs a new format, and each of three readers would have to work out whether so few papers could decide so. |
| **Solve for counts that keep the readers' bounds** | Taken. No reader changes. |

The decisions of all methods but one come down to a *level*: the tied stand at it, the elected above, and the others below. The lowest level that has room asks the least of the paper, and bisection finds it.

| method | how |
|---|---|
| Scores | Each option gets the points that it lacks. |
| Boxes | The same, and marks that must go somewhere go where they fit. An exact tie or share may need less weight, so weights are tried from the envelopes' downwards. |
| Borda | Points move between pairs of options, which is a maximum flow. |
| Schulze | We know no formula. A local search changes one pair at a time, with fixed seeds. A branch and bound takes turns with it. |

We drew small elections, so that paper often decides: 2 to 12 options, under 80 online ballots, up to 9 papers, and weights up to 999,999,999. Stand-ins were found for all of them.

| method | elections in which paper changed a decision | of those, with a tie | slowest, on busy cores |
|---|---|---|---|
| Boxes | 767,784 | 127,882 | 0.2 s |
| Scores | 6,599 | 1,662 | 0.1 s |
| Borda | 98,305 | 14,353 | 0.2 s |
| Schulze | 327,214 | 148,650 | 54 s. Twelve took over 3 s |

The first search kept one worsening step in 30. It stuck in dead ends: one election in 97 took 2.9 million steps. With fewer kinds of step it failed once in 341. Keeping one step in 3 mended that.

Those figures are the local search's alone, which could give up ([B1243](bugs/B1243.md)). Falling back on the real papers would publish them. So we bred hard elections, by changing one ballot at a time and keeping what slowed a search.

| search | outcome, on busy cores |
|---|---|
| Local alone | One election of five options took 5.4 s, though one table in 32 fits. |
| Branch and bound alone | That one took 1 ms, and all 22 that were bred against the other took under 2 s. But the test's 1,000 random elections did not end in 200 s. |
| **Both in turn** | Taken. Every bred election took under 0.8 s, and the whole test 40 s. |

Many ties were still slow ([B1609](bugs/B1609.md), [B1610](bugs/B1610.md)). We drew 901 hard elections: 12 options, cyclic online ballots, up to four papers, and the rarest decisions with the most ties.

| search | not found in 60 turns |
|---|---|
| Both in turn, also in units of the figures' common factor | 12 |
| The same, where every other guess evens the links between tied options | 0. Each of those 12 took one turn |
| **That, with no common factor** | 0, and none of 1,744 more. The slowest took 21 turns, or 2 s on busy cores |

Breeding against the last found an election that takes it 279 turns, and the first search about 20. So each search has its unlucky elections, and none has a bound ([B1743](bugs/B1743.md)).
