# B26: After an outage, members have no answer two minutes after the close

State: fixed

- **Found by:** a model, as the first check of the promises, and as the stress run
- **How it showed:** After minutes of outage, with some nodes still silent, the last answers came 144 to 283 s after the close.
- **Cause:** With her purse empty she tried one node in 35 to 40 s, and a reload forgot which replicas had been silent.
- **Fix:** The purse and its exceptions are deleted, so her tries are at most 12 s apart. Her standing keeps the order in which she asked replicas. The drill's reloader draws a new replica, as the page does.
- **Test:** `OrElseTest.aCloseAfterALongOutageReachesEveryoneInTwoMinutesWithThreeOfEachKindSilent`, `ErrandTest.howeverLongSheHasWaited...` and `reloadsDoNotSendHerBackToASilentReplica`. The first reproduction was not rerun.
- **Cost:** The bound of 30 connections in ten minutes gives way. In the simulator ten minutes cost at most 64 with no quorum, and 83 with four authorities down and no sockets to spare. The tests assert 73 and 100.
