# B166: `status` cannot see a node beyond a round trip of 1.5 s

State: fixed

- **Found by:** a model, as what was left of B107.
- **How it showed:** over a link on which a member votes, `status` showed every node as `unknown`, and exited with 1.
- **Cause:** it dialled as a node does, for 1.5 s, and had 5 s for three round trips. The notices had 2 s, so it would also have asked a node that had moved at its old address.
- **Fix:** it waits 8 s, as a member does. If the answers bring new notices, it asks once more by those.
- **Test:** `FullQueueTest.aMemberOrAnOperatorWaitsLongerForAConnectionThanANodeDoes` ("she has given up") and `StatusLinesTest.aNodeThatAMemberCanReachIsNotTooFarForStatus` (three times `UNKNOWN`). `aMoveThatComesOnlyWithTheAnswersIsFollowed` covers the notices.
- **Cost:** while any node is silent, `status` takes 8 s, where it took 5. Beyond a round trip of 2 s it knows only the notices in its folder.
