# B1743: The search for a Schulze question's stand-ins has no useful bound on its time

State: open

- **Found by:** a model, by breeding hard elections against the fix of [B1610](B1610.md).
- **How it shows:** `paper sign` can search with no word, if withheld papers make ties among many options. It always ends, and its result is right. The hardest election that we bred took 279 turns, or 13 to 26 s on busy cores.
- **Cause:** The search is complete, and its time can be exponential in the number of options, of which there are at most 12.
- **Test:** `StandInVotesTest.soAreThoseOfAnyElection` is expected to fail.
- **Why it stays:** We know no method that is always quick. A limit on the turns would leave the election with no result, and the real papers must not be published. A format that holds the decisions alone would end the search. But its readers could check only bounds on the strongest paths, where they now check a whole table, and no earlier verifier could read it. We kept the stronger check.
