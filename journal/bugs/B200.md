# B200: A drill's isolation holds a counter for four minutes

State: fixed

- **Found by:** a model, in rerunning the random schedules 9301 and 9316 from home.
- **How it showed:** Each run failed because one living authority never opened. Both had been isolated for a few seconds, minutes before, and their counters had written nothing since.
- **Cause:** The fault was the drill's. A reader's request has 4 minutes in all, and fails after 10 s of silence. The drill's network failed a lost request only at its time-out.
- **Fix:** It fails one when the real network would.
- **Test:** `IsolatedNetworkTest.aLostRequestEndsWhenTheRealNetworkWouldEndIt` saw 4 minutes before. Both schedules then kept every promise on four cores each, though with only 120 ballots and none.
- **Cost:** None.
