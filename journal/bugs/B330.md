# B330: A counter that is cut off from the board keeps every head that it hears of

State: fixed

- **Found by:** a model, on reading the fix of [B211](B211.md)
- **How it showed:** In a test only. Another counter showed 39 heads of a growing log, and all were kept. A counter that cannot read the board asks every node every 10 s, so that went on for as long as the cut, and it then had to compare each.
- **Cause:** A head left the set only once the board explained it. The set of heads that were compared with its own leaves grew likewise.
- **Fix:** It keeps three for each node: the first, the latest and the largest between. A node that keeps its disk shows a head that covers all its earlier ones, and a liar pushes out only its own.
- **Test:** `UnsettledHeadsTest`, whose three cases failed with every head kept.
- **Cost:** If a node shows heads of two logs during one cut, one of the middle ones may be the only one of its log, and be dropped. Before B211 the counter heard none of them.
