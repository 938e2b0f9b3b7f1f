# A cold server keeps the share that it can serve

At 9,000 a second on 128 cores, the p99 stayed at 4 to 7 s for 20 s after sites restarted, though receipts kept up. Cold servers had long lines while others had none.
Members passed over a server only once its wait was a second too long, and then all of them did. So its line swung between nothing and seconds.

**Her [slack](../docs/spec/lights.md#what-a-member-concludes) is now from 100 to 500 ms, by her own draw.** A server loses its members in proportion to its line. No light changes, and the rule also serves a machine that is merely slow.

These are from `quorate crowd --small far-rolling-restarts`, where all seven sites restart in turn, and a process begins at 15% of its speed. They are the p99 of the worst 5 s, in ms. Real machines have not run it.

| slack, ms | what a cold and busy server adds to its light's line | an earlier build, seed 1 | seeds 1 to 3 | with two servers at each site |
|---|---|---|---|---|
| 1,000, as before | | 1,815 | 1,404; 1,492; 2,317 | 1,883 |
| 200 to 1,000 | | 1,258 | | |
| **100 to 500** | | 884 | **820; 928; 834** | **1,334** |
| 1,000 | 2 s, falling to none over 30 s | 3,122 | | |
| 200 to 1,000 | 1 s, likewise | 2,669 | | |
| 100 to 500 | 0.5 s, likewise | 1,271 | | |

The new slack left the p99 as it was when healthy, at 85% and 120% of capacity, and with one site or three killed or three paused.

**Wrong guess.** We expected most of the gain from a server that takes its share slowly because it is new. Each such rule was worse than the same slack without it.
Our guess at why: when many are cold at once, it sends their members to the few that are warm, and overloads those.

A cold server still gives masks for all the other authorities' members, and no light changes that.
