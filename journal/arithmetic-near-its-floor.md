# A ballot's arithmetic, near its floor

[At 9,000 a second](sites-fail-on-many-machines.md) with three sites down, a server spent 3.5 ms on a ballot and needed 2.1. Half of that was arithmetic, and 7% the collector.
**These changes take 5 to 15% off the servers' arithmetic, and 10 to 25% off verifying.** They do not close that gap.

## Where it went

The fleet's EPYCs have AVX-512. These are shares of three full servers' CPU, from async-profiler.

| | % |
|---|---|
| Masks: ML-KEM; two products of a variable base; the rest | 9.9; 5.5; 11.2 |
| Commits; responses; requests' signatures | 6.8; 2.0; 1.7 |
| Preparing sessions | 4.5 |
| Within those, all fixed-base terms | 14.8 |
| The collector; of that, first touches of pages | 6.8; 2.9 |

In a later run with no backlog, commits were 16% and masks 15%. A replica verified runs of 21 to 25 ballots at the peak, and 2 to 6 at 600 a second.
By its rates, a server's 40 ms of gathering holds 17 to 30 commits and over 100 masks. So the lanes are full, and gathering for longer would gain nothing at the peak.

## The roofline

A product of eight lanes takes 31 ns at the least on the Xeon, and 38 in a loop of nothing else. A square takes about 22. These floors count only products and squares:
1.4 µs for a fixed-base term, 8 for a variable base, 0.75 for a square root, and 0.9 for a full term of a large sum. The JDK's ML-KEM is taken as it is, at 33.

| µs, in batches of 18 | work | floor | measured, about |
|---|---|---|---|
| Preparing | 86 terms | 120 | 250 |
| One mask | 11 terms, 2 variable bases, ML-KEM | 64 | 114 |
| Commit, no escrow | 17 terms, 9 roots | 31 | 150 |
| Commit, three escrow slots | 105 terms, 82 roots | 210 | 450 |
| Verifying, no escrow | 21 roots, 18 full terms | 32 | 120 |
| Verifying, three escrow slots | 53 roots, 51 full terms | 86 | 215 |
| A counter that only reads and adds: none; three | 7 roots; 40 roots | 6; 31 | 31; 76 |

The measured column is of busy cores, on which a product took about 50 ns. Products and squares are half of a seal and of verifying. No other part passes 8%.

## What each change gains

Each build had its own class loader in one JVM, and they took turns at `StepBench`'s rounds for 25 to 40 s, on the busy Xeon. A figure is the median ratio of neighbouring rounds. Equal code differed by up to 4%.

| change | gain by itself |
|---|---|
| Scalars in plain form, and not Montgomery's | 4 to 10% of the larger steps, and 18% of reading a ballot. A quarter less garbage outside the masks |
| A comb's digits are read in the lanes, and one call looks up a whole point | Preparing 7 to 11%, commits 3 to 5%, masks 3% |
| Each table serves its four columns in turn | Within the noise. Sums of ten terms alone gain 2%, or 6% with AVX2 |
| Her signature joins the run's one sum | Verifying 5 to 6%, or 11 to 15% in runs of three |
| The large sum fits its windows to each half of the scalars, keeps its arrays and takes the fixed bases | Verifying 5 to 9%, or 8 to 12% in runs of three |
| Her points are added to the sealer's in the lanes | A commit with three absent: 1% and 6% in two runs |

A run that fails as one sum is verified again, with the members' signatures first. So are 64 times as many ballots after it, so a flood from outsiders stays about as cheap as it was.

Together, on a quiet EPYC with AVX2, in three runs in turn of `StepBench 26 18 N`:

| µs a ballot | none absent: before | after | three absent: before | after |
|---|---|---|---|---|
| Preparing | 483, 474, 489 | 479, 428, 404 | 461, 483, 500 | 477, 448, 431 |
| All masks | 1,420, 1,386, 1,492 | 1,414, 1,349, 1,323 | 807, 811, 856 | 805, 787, 766 |
| Commit | 220, 214, 227 | 199, 187, 188 | 829, 796, 873 | 809, 758, 781 |
| Response | 99, 97, 103 | 87, 82, 80 | 122, 122, 131 | 110, 103, 102 |
| Verifying | 198, 191, 205 | 162, 151, 148 | 360, 360, 390 | 320, 311, 307 |
| KB allocated by the servers; by a verifier | 725; 86 | 596; 56 | 616; 118 | 493; 78 |

Four more benchmarks ran beside the new side, on other cores. `TimingProbe`'s t was 0.1, 1.3 and 2.2 with AVX-512.

## A full server did not know it

The stock of sessions was to be spent once the process used half of its cores. But a full virtual machine gave Java just over half, and the kernel and the host took the rest.
So in that run the servers had 75,000 sessions in stock when three sites failed, and still spent up to a tenth of their CPU on making more.

The rule now reads the machine's idle time too, and spends the stock at four fifths busy. The JDK's own load would not do, since it counts the host's time as idle.
An idle server also stocks its even share of the roll, above the reserve, so that a calm peak prepares nothing. **Both move work, and save none.** The share of members who never vote is wasted.
Neither was timed in a drill: a session that comes from the stock costs 36 µs on the EPYC, in place of 463.

## Pauses

A calm server promoted about 7 MB at each collection, and paused for 35 ms. In the backlog it was 30 MB and 80 ms. Two fifths of that was the kernel clearing new pages of the old generation.
A node now touches its first heap as it starts, if `QUORATE_NODES` says that at most four share the machine. Seventeen nodes on a laptop must not each take a quarter of it.
For 4 GiB on three cores, a start took 0.24 to 0.26 s in place of 0.04. The pauses were not timed again by themselves. No profiled run was long enough for a full collection.

## Not kept, or not built

| option | result |
|---|---|
| Six-bit digits ("Read each of a comb's tables once for all its columns, with six-bit digits on eight lanes", undone by "Go back to five-bit digits on eight lanes") | 10% while the tables stay in the cache, and 0 to 5% of a step, for tables three quarters larger |
| Touching the next table early | No gain |
| Two columns in place of four | 2 to 4% of a commit, for tables twice as large |
| The sealer sends `k D_j`, and the authority checks a frame's in one sum | By count, a tenth of a mask. Frames would hold secrets |
| She sends halves of her ciphertexts, uncompressed | By count, a sixth of a commit with three absent. But square roots were 1.1% of the fleet's servers |
| One residue check for a batch | By count, 25 µs a ballot, and a loss in batches under four |
| Tickets from prepared nonces | A restored machine would [give its key away](cpu-for-a-ballot.md) |

**Wrong guess.** We took a table look-up for a few cheap permutations. With none at all, a sum was a fifth quicker, and most of that was waiting for memory. That is why wider digits did not pay.

## What is left

- **ML-KEM** is the largest single part, and 27 KB of each mask's garbage. Without AVX-512 the JDK's takes twice as long, and was 22% of a server in one run. A prototype in lanes took a quarter of the time. We kept the JDK's, since that would be our own code on secrets, and [built it later](a-cheaper-server.md#our-own-ml-kem).
- **A lightly loaded node.** In the first 75 s of a drill at 500 a second, an authority's optimising compiler ran for 24 s by the clock, and a replica's for 22. No method took over 3% of that, and `group` a fifth.
  [The options](jvm-options.md) have been tried, so nothing was changed.
