# B680: A member with a saved ballot sleeps through the board's return

State: fixed

- **Found by:** a model, as the checker of the promises
- **How it showed:** The whole board restarted. Four authorities handed her post back with 421, and five replicas said 503, so her gaps grew to 11 s. Her next try met a dead replica.
  The officer closed before the one after, when the board had served others for 14 s. Other members waited up to 39 s.
- **Cause:** Nobody held her ballot while she slept. [B572](B572.md)'s fix made sealers refuse it. She never went back to an authority, and after a reload never tried one.
  A new replica could displace her one honest carrier. And a dead node cost her a whole gap, though gaps are there to spare live ones.
- **Test:** Ten cases of `BoardReturnsTest` failed before, and so did `SessionTest.aSealerThatReachesNoReplicaSaysSoAndKeepsHerPost`.
- **Fix:** A sealer always keeps her post. If it reaches no replica its first beat says so, and she asks one at once. So where only the authorities are cut off she soon leaves, and frees the gate.
  She sleeps through a long gap only while a node holds her, or has said that it is busy. Otherwise she searches, with one replica and one carrier a second.
- **Tried and failed:** A carrier as her first try after a reload. A server with no socket left looks dead, so ten minutes of reloads cost 129 connections, where the bound is 73.
- **Cost:** Two connections a second for each saved ballot, while no node answers her. No new ballots are made then.
  A member who has no ballot yet keeps her gaps, since nothing limits how many such members there are: see [her budget](../her-budget.md). So does one whom a lying sealer holds, with the proof of a real outage.
