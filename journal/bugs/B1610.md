# B1610: Many ties at large weights with no common factor keep `paper sign` searching

State: fixed

- **Found by:** a model, as what the fixes of [B1243](B1243.md) and [B1609](B1609.md) left.
- **How it showed:** One abstention of weight 1, added to the election of B1609, left the search with nothing after 400 turns.
- **Cause:** Many ties need many links of the very same strength, and the search changed one link at a time.
- **Fix:** Every other guess cuts each link between tied options down to the strongest path back, which makes them equal at any weight. It replaces the search in units of a common factor. Its input is still the online counts, the envelopes' weight and the decisions alone. [The journal](../withheld-paper-figures.md) has the figures.
- **Test:** `StandInVotesTest.manyTiesAtALargeWeightAreFoundSoon`.
- **Cost:** Such a guess takes about twice as long.
- **See also:** [B1743](B1743.md).
