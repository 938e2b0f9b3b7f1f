# B1520: Reloading hastens the tries of a member who waits for her receipt

State: fixed

- **Found by:** a model, running `OrElseTest.tenMinutesWithNoQuorumOrFourDownCostFewConnections` with other seeds.
- **How it showed:** In 2 of 16 seeds a member made 74 connections in ten minutes, where the test allows 73. With other random draws it was 75 to 77. Each such member whom we traced had reloaded every 20 s.
- **Cause:** After a reload she posts within 2 s, whatever her gap. Her next gap began from that post, so she made a try every 10 s where others make one every 11.25.
- **Fix:** Her next gap is longer by what the reload cut short. She still posts within 2 s.
- **Test:** `MemberOutagesTest.reloadsWhileSheWaitsForHerReceiptDoNotHastenHerTries` counted 84 tries, and allows 64. The crowd's test is unchanged, and its first case now gives 67 to 70 in seeds 1 to 16.
- **Cost:** After a reload, a replica that holds her post or says that it is busy keeps her up to 10 s longer. A silent one does not, since her search is outside the pace.
