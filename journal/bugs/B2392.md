# B2392: Posts stay with workers that answer pings and drop ballots

State: open

- **Found by:** a model, in [a review](../second-review-of-casting.md) of changed fault tests. One had gained a step in which the replicas notice the fault.
- **How it shows:** The worker on duty at every replica answers pings, calls itself fit, and answers no post. Their siblings are well. In the simulated board none of 2,150 posts got a receipt. In 0.6.0 the sealer moved to the siblings.
- **Cause:** A sealer now leaves [the worker on duty](../workers-on-duty.md) only when its pings fail. A replica replaces it only if it says that it is not ready, its disk hangs or its batches stall.
- **How likely:** It needs that fault at every replica, since a post goes on to the others. It has not been seen on a real board.
- **Not tried:** Counting a stuck queue of posts against a worker's fitness, or a sibling for a post that every replica has held for seconds.
- **Test:** `OpenPostsTest.itFindsThemThoughNoReplicaNotices` is expected to fail.
