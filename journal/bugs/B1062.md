# B1062: A member who has waited long can spend over half a minute on three dead authorities

State: fixed where there are lights; the rest is [B2220](B2220.md)

- **Found by:** a model, reading the journal.
- **How it showed:** After an outage her tries are up to 12 s apart. If three authorities stay down and come next in her order, she reaches a live one only with the fourth.
- **Cause:** A try of a dead authority costs her a whole gap, since she cannot tell it from a crowded one.
- **Test:** `FailingNodesTest.afterALongOutageThreeDeadAuthoritiesCostHerOneGapAtMost`.
- **Tried and not kept:** In each long gap she called the next three authorities too, 3 s apart. A crowd outside then does the same. In simulation, after 12 s at ten times capacity, dropped connections rose from 1.8 to 3.3 million, receipts fell from 88% of capacity to 83%, and the longest wait grew from 136 to 143 s. That is [B1000](B1000.md), made worse for everyone.
  While all seven are silent she knows nothing of which will return. So to reach a fourth within one gap, she must make four tries in every gap.
- **Considered, and not built:** No gap after a refused connection. A browser does not tell the page why a connection failed, and a lost machine or one behind a proxy refuses nothing.
- **Under [the new front door](../new-member.md):** lights tell her which authorities have returned, so it costs one gap at most (`FailingNodesTest`). With no lights it costs a gap each, as before.
