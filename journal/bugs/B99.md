# B99: The codes and the tally give away an authority's share of the few ballots that it gave fresh masks to

State: fixed in version 3 of the ballot; open in elections of versions 1 and 2

- **Found by:** a model, as the tester of secrecy
- **How it showed:** An authority was up for one ballot only. The file of codes and the public log read that ballot, with no authority's key.
- **Cause:** An opening sums an authority's fresh and standby masks. Every standby mask follows from a code, so whoever has the codes subtracts them, and is left with the sum of the fresh ones.
- **Fix:** None within version 2. The threat model now says what the codes give, and to destroy them. A fix needs standby masks that the codes alone do not give, which is a new version of the tables and the ballot ([B133](B133.md)). To see that nothing less will do, let authorities 1 to 4 be up for one ballot, and then 4 crash for good as the other three start. Four were up throughout, so every ballot must be taken and the tally published. The result and the log then fix authority 4's opening, whatever any node does.
- **In [version 3](../ballot-version-3.md):** An absent authority's share is encrypted to it, and it opens both kinds together as one point. Splitting that takes its key. The leak returns once discrete logarithms fall.
- **Test:** `EscrowHidingTest.anAuthorityThatGaveOneFreshMaskDoesNotGiveItAway`. For version 2, the test of that name in `OpeningSecrecyTest` is expected to fail.
- **Cost:** none
- **Tried and failed:** Nothing was built, since each way fails on paper. The masked shares are public, and any t openings fix the polynomial of the summed shares. That gives every other authority's opening, so the leak is a function of the result and the log. Holding back one opening therefore hides nothing. Waiting for `authority confirm` leaves operators only the choice between the same leak and no result, and would let crashes within the bounds stop a tally that is promised. Leaving the exposed ballot out breaks its receipt. Padding with fresh masks needs ballots that nobody may cast. An authority cannot decline to give fresh masks until it knows that it will give many, since it cannot know when it will crash.
- **See also:** [What old formats keep](../what-old-formats-keep.md).
