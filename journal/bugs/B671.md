# B671: Receipts fall when the servers are past capacity

State: open

- **Found by:** `kestrel-sites-fail` on separate machines that were too slow for it
- **How it showed:** They were full at 8,000 a second, and receipts then fell to 4,800 and stayed there. Every promise held. One slow server spent over half its CPU on masks.
- **Cause:** A busy sealer found its own frames late, and [sent them to itself again](../masks-ordered-twice.md), without end.
- **Fix of that collapse:** Its own frames never move, and a backlog of frames is served in order.
- **Test:** `LevelReceiptsTest.aLastingOverloadIssuesEachMaskOnceAndKeepsReceiptsLevel`, with cases in `RelayTest` and `RoundsTest`.
- **What remains:** Receipts dip while a line first fills, in simulation to 70% of what a short line gives. `LevelReceiptsTest.receiptsStayLevelFromTheFirstSecondsOfABurst` is expected to fail.
  On separate machines they [still fell by a fifth](../masks-ordered-twice.md#what-it-does-not-explain) as the crowd outside grew, which no test covers.
- **Under [the new front door](../front-door.md):** the simulated dip is to 81% in the first 5 s, and 89% in the next. [What it is made of](../second-handshakes.md#the-dip-at-a-bursts-start).

## A shorter line, or one that fills more slowly

The dip is the handshakes of those who join the line, paid early. We tried to spread them out, in the simulated burst of that test. Figures are shares of the receipts with a short line. The tests ask for 0.9 at first, and for 0.95 later ([B1000](B1000.md)).

| | first 5 s | next 5 s | worst 5 s after those |
|---|---|---|---|
| As it is | 0.70 | 0.89 | 0.91 |
| A member earns 1.5 handshakes at most, and not 3 | 0.71 | 0.90 | 0.92 |
| 1.3, from a line of 250 ms on | 0.77 | 0.93 | 0.90 |
| The line settles at 3 s, and not 8 | 0.73 | 0.97 | 0.87 |
| At 1 s, from a line of 250 ms on | 0.86 | 1.01 | 0.85 |

None passes, so none was kept. A shorter line also leaves more members outside, where they wait in no order.

## A restart of the whole board, far past capacity

One drill had 7 authorities and 4 replicas on two cores of a busy machine. It offered 250 members a second for 25 s and 800 for 5 s, and then killed every replica for 4 s. It ran once before the fixes of [B751](B751.md) and [B760](B760.md), and once after.
Both runs kept every promise, with 13,094 ballots, and recovered by themselves. After the fixes, the load generators were short of memory for some seconds.

| | before | after |
|---|---|---|
| Receipts a second in the 30 s before the kill | 107 | 111 |
| From the restart to a new member's first receipt, s | 70 | 66 |
| To the last answer for those who were waiting, s | 155 | 136 |

In the second run a cold replica took 38 s to be ready, and then twice lost its quorum for a moment within 15 s.

### Why receipts stay low

We sampled every thread's CPU, and timed every request.

- **The replicas start cold, on cores that the authorities keep full.** With no ballot moving, the authorities still used 55 to 75% of both cores: on the crowd's connections, on probes of each other, and on compiling. A thread that always had work got a thirtieth of a core.
- **So every request to a replica took seconds.** A greeting took 2 to 3 s, and three in four polls of the log's size timed out. Verifying got under a tenth of the replicas' CPU.

| one run each | new member's first receipt | backlog gone |
|---|---|---|
| Before [B1066](B1066.md)'s fix | 82 s | 186 s |
| With it, and the authorities at `nice 8` from the restart | 30 s | 144 s |

With that fix alone, and other tests on the same cores, receipts came back in earnest after about 100 s, against 115 s before. So the main cause is the shared CPU, and nothing in the product mends that yet.
A server could pay for fewer handshakes and probes while its board is down. We built the limit on handshakes, but have no figure for it: on two busy cores the drill did not start, with it or without. It was not kept, since it would also shut members out of a server for as long as the board is down.
