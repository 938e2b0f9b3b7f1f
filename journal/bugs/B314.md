# B314: Ballots that were on their way as the grace ended keep the officer's order out

State: fixed

- **Found by:** a model, as the tester who checked clients' requests against the promises.
- **How it showed:** The scheduled close was held back, and the replicas were cut from each other over the end of the grace. Each worker kept one undecided ballot, and `quorate close` failed every time.
- **Cause:** A worker whose oldest ballot was 2 s old refused every kind of entry. Past the grace, only a close or an extension decides such a ballot.
- **Fix:** That rule, and the room that grows with the load, hold only for ballots. Other entries have a fixed bound, which ballots cannot fill.
- **Test:** `DeadlineTest.ballotsThatGoUnorderedDoNotKeepTheOfficersOrderOut` failed with "no replica proved the close". The first reproduction passes: the order is logged in 1 s.
- **Cost:** A stalled worker now holds an amendment for up to 10 s, where it refused it at once. Not measured.
