# Distance and bad disks in drills

**The problem.** Release 0.5.0 had a healthy p99 of 280 ms with no distance, and 886 ms with round trips of 60 ms. Only a borrowed cluster could show the second figure, and there every
machine was far from every other, a sequencer from its own worker too. One machine could not play distance, a slow disk or a full one at all. Two faults that stop the board, [B514](bugs/B514.md) and [B515](bugs/B515.md), went unseen for that reason.

## Distance

| option | for | against |
|---|---|---|
| The kernel's netem | Real TCP behaviour | It needs root and a module that some kernels lack, and a namespace for each site |
| A proxy between sites | No change to nodes | A second socket and a second process for each of 20,000 members' connections |
| The `slow` fault's wrapper, which delays requests | It existed | Connecting and handshakes would be free, and those are two of a new connection's three round trips |
| **A handler under TLS at the caller's end** | No privileges; the same on one machine and on many | No TCP windows, loss or jitter. Its timers cost the nodes some CPU |

The caller delays both directions, since only it knows both ends before the handshake. The product has one seam for this, `Wire`, and the handler is in `lab`.

Two things were not obvious. Netty closes a socket as soon as it reads the other end's close, which would overtake the receipt that a sealer sends just before it hangs up. So the handler
asks for half-closure, and delays the close like any byte. And a write must complete at once, as it does when a kernel takes it, or the sender's pacing would see the distance twice.

**Check.** 10 replicas, 60 members a second from home, 60 ms, ballots of version 2, on a busy machine: 472 ms at the median and 891 at the p99, with 2,268 ballots. Real machines with real delays had given 474 and 684 at 2,700 a second, and 557 and 886 at 9,000.
The medians of the steps were in these buckets: gather to 5 ms, certify 70 to 100, order 190 to 250, head 35 to 50. So ordering is half of the wait.

**A wrong guess.** The first test demanded that no batch be ordered in less than a round trip. Five were: a ballot that is posted twice can be decided by the other batch.

## Disks

Syncs happen in some thirty places, all through `FileChannel`. A seam in each would be forgotten in the next. A preloaded library needs a C compiler, and an agent that rewrites the JDK needs its own jar.
So a node gets its data folder as a path of another file system, which passes everything on to the real one, and asks the drill before a sync or a growth. The product does not know.
Only a workload with such a fault uses it, so other drills pay nothing.

A full disk is a limit on the folder's size, and not a switch. A node that deletes files gets that room back, which is what a fix for a full disk must be able to show.

## The worst five seconds

The window slides by whole seconds, since a stall that straddles two fixed windows would be halved. A wait ends with any answer: with receipts alone, a run that refused its slowest members at the close would look better for it.
