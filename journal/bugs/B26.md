# B26: After an outage, members have no answer two minutes after the close

State: fixed

- **Found by:** a model, as the first check of the promises, and as the stress run
- **How it showed:** After minutes of outage, with some nodes still silent, the last answers came 144 to 283 s after the close.
- **Cause:** With her purse empty she tried one node in 35 to 40 s, and a reload forgot which replicas had been silent.
- **Fix:** The purse and its exceptions are deleted, so her tries are at most 12 s apart. Her standing keeps the order in which she asked replicas. The drill's reloader draws a new replica, as the page does.
- **Test:** `OrElseTest.aCloseAfterALongOutageReachesEveryoneInTwoMinutesWithThreeOfEachKindSilent`, `ErrandTest.howeverLongSheHasWaited...` and `reloadsDoNotSendHerBackToASilentReplica`. Before the fix the last answer came 214 s after the close. Of the first reproductions, on real processes, `long-wait-3-silent` was rerun and kept every promise, with 31 ballots: the last of 249 who waited had her answer 35 s after the close. The others were not rerun.
- **Cost:** The bound of 30 connections in ten minutes gives way. In the simulator ten minutes cost at most 64 with no quorum, and 83 with four authorities down and no sockets to spare. The tests assert 73 and 100.
- **Tried and failed:** A longer gap keeps the old bound, but not the two minutes. A tester, also a model, tried three in the simulator. Connections in ten minutes with no quorum, the last answer after an outage, and after an overload, were 64, 51 s and 106 s at 12 s; 42, 82 s and 142 s at 20 s; and 30, 116 s and 222 s at 32 s.
