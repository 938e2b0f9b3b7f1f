# Slow links

## The problem

A reader fetched 16 to 64 bundles at once, asked a second replica after at most 2 s, and gave up after 10. At 5 Mbit/s one bundle takes 0.9 s alone.
So every request was late, each late one started another, and the link was full of copies that would all time out.

## What was built

- Time-outs count from the last progress.
- `DownloadWindow` adds a place when a bundle took under a second, and takes one away otherwise, between 2 and 32. It needs no estimate of speed or
  round trip. Places go to the lowest bundle first: a counter starts 16 ranges at once, and otherwise none finishes until nearly all do.
- A source is late only when it is silent, or has taken four times the median. Progress alone will not do, since a liar can trickle.
- The first right answer cancels the others.
- Sequencers size each request for stretches to take under a second, and need no progress signal.

## A wrong guess

We let 250 ms of silence start a second request, as for heads. Cancelling the loser does not recall what its sender has already written to the socket,
and the next answer on that connection waits behind those bytes, in silence. So one false alarm caused the next: `mirror` ran at 57% of the link,
which carried the log 1.7 times. Silence is now measured in bundles, as twice the median.

The first benchmark had only settled history, and hid a second fault. With recent blocks at the peers, consensus asked a new peer for a megabyte every
200 ms, and a wiped replica ran at 37%. Chunks are now 256 KiB, a replica that is far behind waits twice as long as the last chunk took, and peers keep
1 MiB of old blocks instead of 4, since stretches say the same in a fourteenth of the bytes.

## Figures

`scripts/measure-storage link 5 32`: 8,191 real ballots, ten replicas, and a proxy on loopback of 5 Mbit/s and 60 ms. The machine was shared and busy. The share
counts only the log's bytes, and for the mirror the roll and tables, from the start of the process's work to its end.

| reader | share of the link | bytes carried for each useful one |
|---|---|---|
| `mirror` | 96% | 1.01 |
| wiped counter | 94% | 1.00 |
| wiped replica | 89% | 1.06 |
| wiped replica, just after 3,584 ballots were cast nearly one to a block (`recent 5 14`) | 83% | 1.10 |

## The quiet hours

A counter looks at the board twice a second, and fetched the last, partial bundle whole each time. At 24 ballots a second that is 280 KB on average for 12
new ballots, or 4.5 Mbit/s for a log that grows by 0.4 (by arithmetic). Waiting for full bundles would have delayed the tally. Replicas now serve a range of entries,
which the reader checks against the hash tile that it holds anyway.
