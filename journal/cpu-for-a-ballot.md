# CPU for a ballot of version 3

The aim was half of 0.5.0's server CPU at the peak, 75% with all work counted, and 60% at 600 a second. **These changes reach none of them.** This page covers the arithmetic, the counters and the compiler.
[Prepared sessions](prepared-sessions.md#a-deep-stock) and [the JVM's options](jvm-options.md#compiling-early) have their own entries.

## Where it goes

Shares of an authority's CPU, from async-profiler. The first two drills had four replicas on 15 busy cores of a Xeon, at 41b24b36. The first was overloaded.
The last column is one server on its own EPYC machine, with no counter, after these changes.

| % | three absent, 800 a second | healthy, 300 a second | three cut off, 3,000 a second |
|---|---|---|---|
| Compiling | 21 | 27 | 1 |
| Members' and peers' loops | 22 | 32 | 50 |
| Counting | 14 | 9 | |
| Commits | 14 | 3 | 14 |
| Masks, with ML-KEM | 11 | 12 | 15 |
| Preparing sessions | 8 | 5 | 2 |
| Responses and requests' signatures | 3 | 5 | 5 |
| Tickets, within the loops | 0.7 | 0.6 | 1.4 |

Field products and squares were about half of the arithmetic, and ML-KEM a tenth. Nothing else in it passed 5%.

## What each change gains

Each build had its own class loader in one JVM, and they took turns at `StepBench`'s rounds. A figure is the median ratio of neighbouring rounds, on the busy Xeon with AVX-512. Equal code differed by up to 5%.

| change | gain by itself |
|---|---|
| Sums over the same fixed bases go one to a lane | Commit 12% with three absent, and 3% with none. Preparing 4 to 10% |
| A step derives only the scalars that it uses | Commit 3% and 14% |
| A counter adds each `Eph` once, and not once for each absent authority | Adding up 21% and 13% |
| Signs and zeros are found in the lanes; a decoded scalar keeps its limbs | Within the noise |
| A product goes by rows, not columns | 8 to 14% of preparing, masks, commits and verifying with three absent |
| A head's signatures share an inversion | Not measured apart. Checking them was 1.2% of an authority, and 3.6% of a generator |

**The product.** One column's six multiply-adds wait for each other, and the processor did not look far enough ahead to overlap the columns. By rows, six chains are in flight. The operations are the same.

| ns, best and median | AVX-512 | AVX2 |
|---|---|---|
| A loop over columns | 46, 65 | 32, 49 |
| Two or three columns in each turn | 41, 58 | 32, 53 |
| Written out | 40, 55 | 33, 52 |
| **A loop over rows** | **36, 48** | 34, 52 |

The floor for its 185 operations on two ports is 31 ns. We kept one kernel, though AVX2's 16 registers make it 6% slower there. A written-out form that loaded each operand where it was used sometimes ran a hundred times slower.

## Together

These compare 41b24b36 with that commit plus these changes alone. The new side had the compiler's options that were later taken out. On the Xeon both sides had them.

| `StepBench` | AVX-512 Xeon, ratio: none absent | three | AVX2 EPYC, µs: none absent | three |
|---|---|---|---|---|
| Open, with an empty stock | 0.79 | 0.79 | 525 to 517 | 527 to 515 |
| Open, with a full stock | | | 36 | 36 |
| All masks | 0.85 | 0.89 | 1,432 to 1,442 | 825 to 835 |
| Commit | 0.78 | 0.75 | 254 to 223 | 889 to 836 |
| Respond | 0.95 | 0.96 | 150 to 143 | 178 to 172 |
| Verify | 0.88 | 0.91 | 207 to 196 | 366 to 360 |

The EPYC's figures are medians of three runs in turn. So **with AVX2 hardly any work is gone**, and a full stock moves about 480 µs.

The same machine ran drills in turn: 600 a second from home, ten replicas, next to no stock, and three sites killed at 40 s. Figures are the kernel's count for all servers' threads, in ms a ballot.

| in the order of the runs | before | after |
|---|---|---|
| Healthy, from 22 to 39 s | 20.3, 21.5, 20.5 | 21.8, 18.2, 19.6 |
| Of that, compiling | 2.6, 3.0, 2.8 | 1.7, 1.4, 1.6 |
| Three sites down, from 48 to 63 s | 16.8, 17.2, 15.6 | 17.7, 16.6, 16.4 |
| Of that, compiling | 2.0, 2.0, 1.9 | 0.9, 0.8, 0.8 |
| Seconds that the host kept the cores waiting | 13, 69, 31 | 119, 2, 68 |

The ranges overlap, so **these drills show no gain**. Preparing sessions was 0.7 to 1.0 ms of each. No drill was run after the options were taken out.

## A counter that falls behind

The plan was a counter that adds each ballot at once, and verifies it later. Nobody reads the sums before the close, so adding early gains nothing. And it costs: with three absent, reading and adding took 124 µs where
verifying took 419, and the later pass would fetch and decode all again. It would also need a second position in the checkpoint, and sums that may hold a bad ballot.

So a busy counter puts off the whole entry. Its files are as before, and a crash or a late bad ballot needs no new rule. It still saves the head and its leaves, since a board that starts asks for them.

| limit | why |
|---|---|
| 48 MiB of ballots for each core | The tally waits for the arrears. A whole peak of 4.2M ballots would be some minutes of one core |
| 30 s | A bad ballot should halt the authority soon |

So this carries a server through the first seconds of a failure, and **saves nothing in a long peak**. A counter in its own process has nobody to yield to, and never falls behind.
In one drill with cold JVMs sized for one core, three authorities absent and 350 a second, the lag rose to about 2,000 entries and was gone 15 s later. The tally took 0.69 s.

## Not kept, or not built

| option | why not |
|---|---|
| [Hidden parts from a seed](hidden-parts-from-a-seed.md) | By the profile, 2 to 3% of the servers' CPU, and half that with three absent. It changes no stored format, so it can still come later |
| One `Eph` for all lanes, with an escrow key for each lane | 28 points in place of 36 with three absent, by count. It changes the manifest, the opening and the page's tables |
| Tickets from prepared nonces | 1% at most. A hello is answered before any peer is heard, so a restored machine would sign twice with one nonce, and give its key away |
| A MAC in place of two requests' signatures | 1%, less the key agreement that it needs |
| The TLS key given once ("Give BoringSSL its key once, with no call back", and its revert) | 0.5 to 0.9%. The JVM crashed in its first test |
| Prepared parts of an escrow commit | By count, a third of its terms, which a healthy election would throw away |

**Wrong guess.** "More than half of a verification is not field products" suggested a large gain. That half is a dozen parts of 2 to 6%: moving limbs, sorting, scalars, hashing and parsing.

## What bounds it

The protocol asks for about 190 fixed-base terms at a sealer with three absent, and 53 points to decode and add at each verifier. With AVX-512 the kernel is within a fifth of its floor.
On real machines the members' connections now cost more than all of a server's arithmetic, and a third of that is BoringSSL's handshake. So fewer connections and fewer wake-ups are the next gain.
There, too, 40% of the collector's time was page faults, as it first touched the old generation.
