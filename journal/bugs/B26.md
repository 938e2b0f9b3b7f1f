# B26: After an outage, members have no answer two minutes after the close

State: fixed

- **Found by:** a model, as the first check of the promises, and as the stress run
- **How it showed:** After minutes of outage, with some nodes still silent, the last answers came 144 to 283 s after the close.
- **Cause:** With her purse empty she tried one node in 35 to 40 s, and a reload forgot which replicas had been silent.
- **Fix:** The purse and its exceptions are deleted, so her tries are at most 12 s apart. Her standing keeps the order in which she asked replicas. The drill's reloader draws a new replica, as the page does.
- **Test:** `OrElseTest.aCloseAfterALongOutageReachesEveryoneInTwoMinutesWithThreeOfEachKindSilent`, `ErrandTest.howeverLongSheHasWaited...` and `reloadsDoNotSendHerBackToASilentReplica`. Before the fix the last answer came 214 s after the close. The first reproductions keep every promise on real processes. The last answer came 34 s after the close in `long-doubt-7` (423 waiting, 120 ballots), 22 s in `long-wait-2-silent` (261, 33), 32 s in `long-wait-3-silent` (251, 29), and 32 s in `silent-close` (1,211 waiting, 1,266 receipts).
- **Cost:** The bound of 30 connections in ten minutes gives way. In the simulator ten minutes cost at most 64 with no quorum, and 83 with four authorities down and no sockets to spare. The tests assert 66 and 85.
- **Tried and failed:** A longer gap keeps the old bound, but not the two minutes. A tester, also a model, tried three in the simulator. Connections in ten minutes with no quorum, the last answer after an outage, and after an overload, were 64, 51 s and 106 s at 12 s; 42, 82 s and 142 s at 20 s; and 30, 116 s and 222 s at 32 s.
- **Seeds 9301 and 9316:** From home on four cores, everyone had an answer, the last 101 s and 100 s after the close, with 34 and 109 ballots. Both runs broke another promise: one living authority never opened, though the tally came. That was the drill's own fault, [B200](B200.md). With other tests on the same cores, 9301 left 2,138 with no answer.
