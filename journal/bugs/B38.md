# B38: One authority that lists many servers stops all casting

State: fixed

- **Found by:** models, as the review of casting and the design review.
- **How it showed:** a liar listed 64 servers that took turns to answer probes, and 0 of 497 members voted. One that withheld notes from all but trials was never named, and the median wait was 22 s. One that listed 16 servers made others' `quorate notice` fail.
- **Cause:** an authority was as far behind as its best server, which the liar chooses. A trial left alone in a frame, each second on the dot, or among the fetches. `notice` compared refusals by process.
- **Fix:** an authority is as far behind as the oldest order that it owes, and the count of refusals is gone. A trial arrives at a random moment, in the lane of the latest member, and takes a random place among the orders of its round. `notice` counts keys.
- **Test:** `OneLiarTest` (497 lost; a p99 of 27.6 s), `line.RelayTest.anAuthorityWhoseManyServersAnswerOnlyProbesIsAsFarBehindAsItsOldestOrder` (never named) and `NoticeDeskTest` ("Run this again"). These are the first reproductions' liars. The drills' `many-servers` tells the first lie on sockets.
- **Cost:** not measured. A server's first trial comes at once, and so can be told. A sealer still probes every server that a liar lists, ten times a second.
- **Tried and failed:** with the first trial at a random moment too, more members opened before it than `OrElseTest` allows. Not built: a trial that waits to travel with a member's order. At a light load nearly all other frames hold one order, so a frame of two would give it away.
