# B2400: `status` counts the same nodes twice

State: fixed

- **Found by:** a model, following the README as a new user.
- **How it showed:** With four of the demo's seven authorities paused, `status` said "Casting needs 4 authorities with a server up, and has 3. Another 3 are running". Those were the same three, so an operator could look for a fault in nodes that had none.
- **Cause:** The count took in a node that lacks only its peers. The sentence after it took in every node that is not `up`. The sentences about the board and the count did the same.
- **Fix:** Each sentence leaves out the nodes that its count holds.
- **Test:** `StatusProbeTest.anAuthorityThatLacksOnlyTheOthersIsCountedOnce` and `aReplicaThatServesWhileItAwaitsBatchesIsCountedOnce`.
