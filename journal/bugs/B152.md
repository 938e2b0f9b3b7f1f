# B152: A replica that catches up waits for each dead peer in turn

State: fixed

- **Found by:** the simulator, in seed 2015641 with short stretches.
- **How it showed:** A quorum needed a wiped replica, which had fetched nothing 3 s after the faults ended. Three peers in a row had offered it stretches, and then died.
- **Cause:** A peer's offer outlived it, and each wait was twice the last: 1.5, 3 and 6 s.
- **Fix:** It asks a peer that consensus still hears, if one has the stretch.
- **Test:** `ScenarioTest.threePeersThatOfferStretchesAndDieCostOneTimeoutBetweenThem` fails without that. The seed passes too, but the fix changes its run.
- **Cost:** None.
- **Tried and failed:** Forgetting all offers at a time-out was weighed and dropped. A late answer could then not be checked, and a liar who offers fastest would be asked every time.
