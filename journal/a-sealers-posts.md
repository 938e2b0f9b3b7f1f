# A sealer's posts

## The problem

In 0.3.0 a sealer tried f + 1 replicas and then answered 503. The member went on alone, with up to ten new handshakes, and her retries were the
load that kept a stalled board down. The sealer also kept a record for every worker, with strikes, allowances and health checks, and its rota
visited them all. So its links grew with the machines, and it had to find out each worker of a dead replica by losing a post there.

## What was built

[The board's API](../docs/spec/board-api.md#how-a-sealer-posts) has the rules. The reasons are these.

- **It never gives up**, so the member has one thing to wait for. What bounds the load is a window for each link, and not a count of tries.
- **One link to each replica.** What it learns about one worker holds for the replica until shown otherwise, so three silent replicas are three lessons at any size.
- **A refusal blames nobody.** Only being overtaken, or a false answer, benches a link, and at most f are benched. So no load can leave a sealer without a board.
- **A ballot that is early says so.** A plain 503 shrinks a window. One ballot that every replica refuses, such as an inactive spare's, would have gone round
  the links and shut each in turn.

## Figures

`OpenPostsTest` runs the real classes on simulated time, against ten replicas. With three of them silent, slow, dead, busy or lying, the p99 from 5 s on is
under twice the healthy one. With 3,000 posts open, a stalled board gets under 60 requests a second, and the first receipt comes within 1 s of its return.

On real sockets the old poster and the new are alike. These are p99s in ms from one run each, on a crowded 32-core machine, so they show no more than that:

```sh
scripts/measure-board 1 600 8 healthy healthy healthy silent silent healthy slow slow
```

| | healthy | three silent: first 8 s; next 8 s | three slow: the same |
|---|---|---|---|
| 0.3.0 | 35, 102 | 279; 82 | 198; 78 |
| now | 37, 59 | 256; 52 | 199; 63 |

## Wrong guesses

The simulation or the benchmark found each of these.

- **"A bench that doubles up to 6.4 s is long enough."** At 20 posts a second its trials were over 1% of the posts, and the p99 was 133 ms against 62. The bench
  is now counted in receipts, so trials are the same small share at any rate.
- **"When one link too many is benched, free the one with the fewest faults."** Just after three replicas fall silent, they have as few as anyone. With
  hiccups at the honest ones, 984 of 4,300 posts went to the silent. It now frees the one that served last.
- **"A copy at another replica rescues any post."** Not if all ten of the sealer's workers are silent and their siblings are well. Every second rescue goes to a sibling.
- **"Links can all go back to their own workers at once."** If those are still silent, every window is one lost trial, and the p99 was 989 ms. They take turns.

By reading, the first cells were wrong too. A cell was the same place in every replica, and a batch goes to the workers of its origin's place. At 2,000 a second
the first worker of each replica would have done all the work. A cell's places now differ from replica to replica.

## Frames, not built

A busy sealer's posts now [share packets](the-boards-cost.md) without frames.

Look-ups share a request, since nobody waits for them. Posts do not. At 430 a second, a frame gathered for one beat would hold 7 posts, and save 86 requests for
each 100 ballots. But it would add half a beat, 8 ms, to a median wait of about 25, and the worker then waits for its own beat again. A frame sent just before
that beat avoids this only where clocks agree and the link takes a millisecond or two. And on many small servers a frame holds one post.

The saving is also small beside the rest. At 2,000 a second the board itself sent 840 requests for each 100 ballots, 790 of them between sequencers. Posts were 100.
A head's signatures were already checked once for all its receipts.
