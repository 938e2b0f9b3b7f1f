# B1610: The search for a Schulze question's stand-ins has no bound on its time

State: open

- **Found by:** a model, as what the fixes of [B1243](B1243.md) and [B1609](B1609.md) left.
- **How it shows:** If withheld papers make many ties, and the weights are large with no common factor, `paper sign` can run for minutes or longer, with no word. The slowest of a tester's 345,000 random elections took 102 s on busy cores.
- **Cause:** The search is complete, and its time can be exponential.
- **Test:** `StandInVotesTest.soTheyAreIfTheWeightsHaveNoCommonFactor` is expected to fail.
- **Why it stays:** We know no method that is always quick. The real papers would do, and must not be published. A format that holds the decisions alone would end it, and was not built.
