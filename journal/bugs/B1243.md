# B1243: The search for a Schulze question's stand-ins may give up

State: fixed

- **Found by:** a model, by reading.
- **How it showed:** `paper sign` would have signed nothing after 50,000 failed guesses at [stand-ins](../withheld-paper-figures.md). No election was seen to need so many, but one that was bred to be hard needed 5,060, with five options.
- **Cause:** The search was local, and could be led away from every answer.
- **Fix:** Guesses take turns with a branch and bound, which misses no table, and there is no limit. Stand-ins always exist at one of the two weights that are tried. Take the real papers, and add pairs of opposite rankings until at most 1 of the envelopes' weight is left. Each pair adds 1 to every cell, which keeps every link and the order of their strengths, and so the decisions.
- **Test:** `StandInVotesTest.schulzeHasStandInsForJustTheDecisionsThatSomeTableGives` compares it with all tables of a hard election.
- **Cost:** Each failed guess is followed by a turn of the other search.
- **See also:** [B1743](B1743.md), for its time.
