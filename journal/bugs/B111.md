# B111: An authority that reaches no replica says that it is ready

State: fixed

- **Found by:** a model, as the tester of the promises
- **How it showed:** Two of three authorities were cut off from the board. They answered `/health` with 200 for over a minute, no close came, and `status` exited with 0.
- **Cause:** An authority's `BoardWatch` stopped once a quorum had named its election, and never reported `cut_off`.
- **Fix:** An authority watches the board for as long as it runs, by the rule that replicas use. The second mode of the watch is gone.
- **Test:** `CutOffTest.itIsNotReadyWhileItReachesNoQuorumOfReplicas`, which failed with "never happened: a complaint".
  The first reproduction now exits with 0, after one line of its load driver was changed to use the address book.
- **Cost:** Each authority's process asks each replica once a second. One that is started before the board is not healthy until a quorum answers.
