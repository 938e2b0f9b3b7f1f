# B2392: Posts stay with workers that answer pings and drop ballots

State: fixed

- **Found by:** a model, in [a review](../second-review-of-casting.md) of changed fault tests. One had gained a step in which the replicas notice the fault.
- **How it shows:** The worker on duty at every replica answers pings, calls itself fit, and answers no post. Their siblings are well. In the simulated board none of 2,150 posts got a receipt. In 0.6.0 the sealer moved to the siblings.
- **Cause:** A sealer left [the worker on duty](../workers-on-duty.md) only when its pings failed. A replica replaces it only if it says that it is not ready, its disk hangs or its batches stall.
- **How likely:** It needs that fault at every replica, since a post goes on to the others. It has not been seen on a real board.
- **Fix:** A sealer passes over a worker that has answered none of its posts for 2.5 s, while some were late. An honest worker refuses posts after 2 s of a stall, which is an answer. So a stalled board still gets no batches from siblings. After 5 s the worker is tried with one post, and one answer clears it.
- **Not chosen:** Counting a stuck queue against a worker's fitness. That rests on the word of the worker that is at fault.
- **Test:** `OpenPostsTest.itFindsThemThoughNoReplicaNotices` was expected to fail, and passes unchanged. Two more cover a lone ballot, and the way back.
