# Passing over slow replicas

One paused replica of ten made the p99 about 900 ms for as long as it lasted, and one paused worker in each replica made
it 15.6 s. Each voter and each batch found out by itself, by a time-out. There were three such waits.

| who waits | for whom | now |
|---|---|---|
| a sealer | the worker that it posted to | A post is *overtaken* when a much later one has its receipt. It is repeated, and [the link is benched](a-sealers-posts.md). |
| an origin | a peer's worker, for an ack | After three usual waits another is asked. The late one gets trials on which no certificate depends. |
| everyone | a leader | It has 50 ms to send a block that can be voted for, not 400. One whose votes lag is passed over before its turn. |

A short fixed time-out at the client was rejected: when the whole board stalls it would multiply the load by f + 1.
Overtaking says nothing in a stall.

## Figures

p99 in ms from a post to its receipt, with three of ten replicas failing. The real runs are
`scripts/measure-board 1 2500 5 ...` on a quiet AVX2 machine, one run each.

| | before | now | simulated (`PeakTest`), 10 s around; then lasting |
|---|---|---|---|
| healthy | 58 | 50 | 19 |
| silent: the first 5 or 6 s; from 2 s on | 408; 62 | 132; 51 | 45; 22 |
| 50 ms slow: the same | 219; 226 | 62; 52 | 41; 22 |
| one worker of two silent in every replica | | 157; 75, at 9,000/s, where healthy was 103 | 41; 19 |

"Before" has the client's part already. Under the simulator's eight lies the p99 was 19 to 51 ms.

When three replicas came back after 20 s at 5,000 a second, the p99 was 142 ms for 5 s, against 58. In a whole drill at 600
voters a second it was 107, 93 and 87 ms under `echo`, `bad-parent` and `slow-leader`, and 119 ms without.

## Wrong guesses

- **"Each replica can pass over whom it likes, since giving up is always safe."** It is safe, but with three slow
  replicas all seven others are needed to finalize. One that wrongly gave up delayed the commit, which made the next leader
  look slow, and the p99 stayed at 66 ms. Opinions now travel in the status, and take effect when more than f agree.
- **"A late proposal that is notarized clears its leader."** That was 0.2.0's rule, and a slow leader was never passed over.
- **"Only rounds wait for a time-out."** In seed 27856 a wiped replica asked a peer that had just died for blocks, and waited
  2 s, half of a time-out that earlier faults had grown. It now moves on when its source falls silent.
- **"A server need try only f + 1 replicas."** With three silent and the fourth busy, it waits out their 12 s. One run showed such a wait. A sealer now never gives up.
