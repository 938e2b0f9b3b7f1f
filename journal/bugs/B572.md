# B572: Authorities that reach no replica are said to stop casting

State: fixed

- **Found by:** a model, as the checker of the promises
- **How it showed:** Every link from the seven authorities to the replicas was dropped, and members kept theirs. Of 63 members who began in the cut, 51 had receipts before it healed, after 2.2 s at the median.
  `status` exited with 1 and said "Casting needs 4 authorities with a server up, and has 0". By reading, the status page says that no ballot can be cast.
- **Cause:** A server whose probes fail is `cut_off`, and both readers take that for "it cannot seal". It can, and she then posts to a replica herself. This is what is left of [B285](B285.md): the board's half of "members can vote" is measured, and the sealers' half is still inferred.
- **Test:** `StatusProbeTest.authoritiesThatReachNoReplicaAreNotSaidToStopCasting` failed before. So did the page's "where the authorities reach no replica, the page's own probe decides".
- **Tried and failed:** On paper: counting such a server as one that seals. Its unanswered posts can shut its gate, which then lets in one member every 2 s. With counters on other machines, `status` would exit with 0 while few can vote, as in [B409](B409.md).
- **Fix:** A sealer that no replica has answered for 8 s hands her post back at once, so posts cannot shut its gate (`SessionTest.aSealerThatReachesNoReplicaHandsHerPostBack`). One that hears of a board with no quorum still holds her.
  A failed probe is its own kind of fault, `no_board`, which neither reader holds against sealing. Each probes the board for itself: the page believes more than f replicas.
  `status` still exits with 1 while the counters are cut off, and then says that the count lacks authorities.
- **Cost:** While the whole board is down, members try the replicas with their usual growing gaps, and do not wait at their sealers. That became [B680](B680.md), whose fix replaced the handing back and its test.
