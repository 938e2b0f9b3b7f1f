# B177: On a slow link the terminal never finds a board that has moved

State: fixed

- **Found by:** a model, as the second tester of the clients
- **How it showed:** At a round trip of 1.2 s a saved ballot never reached the moved board. From 0.7 s a healthy board was called silent, and from 1.2 s the old deadline was given as certain.
- **Cause:** A request for notices had 2 s in all, and a new connection takes three round trips.
- **Fix:** A client's request for notices lives for a voter's 8 s, on the page too. A command waits until enough authorities have answered that one is honest. The question of the deadline has 8 s too, and the answer has a caveat unless a quorum answered, and any later one that they claim is proven.
- **Test:** `TerminalTest.aBoardThatHasMovedIsFoundOverALongLink`, which fails with the limit of 2 s. Both first reproductions pass.
- **Cost:** Where no quorum and too few authorities answer, `status`, `mirror` and `audit` begin up to 10 s later. With no quorum, `quorate vote` begins after 8 s and not 3.
