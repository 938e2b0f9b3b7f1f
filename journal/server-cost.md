# What a server's arithmetic costs

## The problem

The aim was half of 0.3.0's server CPU for a ballot. We looked in the arithmetic for work that need not happen, and found a tenth of it.
The rest is what the protocol asks for, at close to the processor's limit.

All figures are from a shared 32-core EPYC (family 25), at a load of 50 to 140. AVX2 is the same machine with `-XX:UseAVX=2`.

## Where it goes

In a drill from home at 1,500 a second, one authority's threads spent this on a ballot, scaled to seven: 2.2 ms in the network's loops,
1.5 in the rounds, 0.46 in counting and 0.37 in preparing sessions. So the arithmetic is about half.

`StepBench` times each step in batches of 18, with wrapped masks and two responses at once. It gives the thread's CPU time in the quickest
twentieth of its rounds. Old and new ran side by side, twice, and these are the means, in µs a ballot.

| step | AVX2, before | after | AVX-512, before | after |
|---|---|---|---|---|
| ticket | 19 | 15 | 20 | 18 |
| open, with its prepared session | 503 | 407 | 360 | 304 |
| seven masks | 1,030 | 965 | 658 | 625 |
| commit | 162 | 122 | 116 | 102 |
| respond | 226 | 211 | 226 | 213 |
| **servers** | **1,940** | **1,720** | **1,380** | **1,262** |
| voter | 1,587 | 1,475 | 974 | 914 |
| verify | 149 | 147 | 115 | 113 |

## What was tried

| option | result | kept |
|---|---|---|
| Halve the scalars and encode the doubles, which share one inversion in place of a square root each | commit 121 to 109, open 370 to 352 | yes |
| On four lanes, four columns in place of eight | with the row above, on AVX2: commit 167 to 132, open 512 to 469 | yes |
| Look up by permuting registers | open 356 to 324, and 481 to 437 on AVX2 | yes |
| Then five-bit digits for fixed bases | open 326 to 305, and 443 to 404 on AVX2 | yes |
| Six-bit digits | 306 and 399, with tables nearly twice as large | no |
| A lone sum's last doublings in one lane | ticket 22 to 18 | yes |
| Sums of up to two variable terms in one lane | a lone response: about 15 less, and the same on AVX2 | no |
| The same up to four | two responses: 219 to 252 | no |
| Two of a column's additions as multiply-adds, to balance the execution units | open 324 to 346 | no |
| Bouncy Castle's ML-KEM in place of the JDK's | 58 against 37 to encapsulate, and 58 against 71 on AVX2 | no |

The JDK's ML-KEM has intrinsics only for AVX-512. It is 40% of a mask there and half on AVX2, and makes 40 to 47 KB of garbage a call, which is
most of what a server's arithmetic allocates. Choosing the library by processor would save 5% of the arithmetic on AVX2, for two paths through
secret code. An ML-KEM of our own, with one key to a lane, is the only large gain that we can see. We did not build one, since a kept library exists.

A field product takes about 34 ns for eight lanes, which is near the 102 cycles that its additions alone need on this processor.

## Responses come in small batches

A batch of responses pays for two chains of 253 doublings and 37 fixed bases, however small it is.

| responses together | 1 | 2 | 3 | 9 | 18 |
|---|---|---|---|---|---|
| µs each | 346 | 213 | 160 | 98 | 71 |

Gathering for longer would save about 0.1 ms a ballot, and add to her wait after Cast. We left the rounds as they are.

Counters were left too. They look at the board every 500 ms, so at any rate that matters their runs are
[already full](counting-cost.md#batch-size-does-not-help). A head's signatures were already checked only once.

## The voter's CPU

A drill on an overloaded AVX2 machine had put 0.3.0's voter 24% above 0.2.0's. It is not her arithmetic. With her side on AVX2, in booths:

| µs a ballot | 0.2.0 | 0.3.0 |
|---|---|---|
| `quorate bench`, two runs | 999, 1,057 | 915, 903 |
| A drill at 700 a second, one run | 2,684 | 2,584 |
| A drill that overloads eight cores, one run | 2,043 | 2,225 |
| In that drill: sessions begun again, hedged sealers, standby slots | 1, none, 697 | 811, 639, 3,683 |

So 0.3.0 cost more only under overload, where its client raced new sessions against slow ones and went without slow authorities. That is the
likely cause, but it gave 9% here and not 24%.

Today a booth gets wrapped masks through the sealer, as a member at home does. Her keys and seven decapsulations add 0.73 ms on AVX2, and 0.35 on
AVX-512. In one drill beside 0.2.0's, at 700 a second in booths, her CPU was 2,477 µs against 1,985. So **the target of 0.2.0's figure is missed**,
by less than the wrapping costs.
