# B192: `status` calls an election dead from a round trip of 3.2 s

State: fixed

- **Found by:** a model, as the second tester of the fixes to the board
- **How it showed:** over such a link nearly every node was `unknown`, and `status` exited with 1, while a member voted.
- **Cause:** B166's fix gave it 8 s for three round trips. A member has that for each.
- **Fix:** if it finds a problem, and nothing has answered or refused within 2 s, it asks again for 24 s.
- **Test:** `StatusLinesTest.aNodeThatAMemberCanReachIsNotTooFarForStatus`, at a round trip of 7.5 s, found three times `UNKNOWN`. The first reproduction now exits with 0: `status` took 33 s at a round trip of 3.3 s.
- **Cost:** when every node is silent, `status` takes about 34 s. One node beyond 2.6 s, among near ones, is still `unknown`.
