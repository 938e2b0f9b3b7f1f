# Scalar against vector arithmetic

A ballot costs several hundred point multiplications across its voter, authorities and verifiers, and
nearly all of that is products modulo 2^255 - 19. The question was how far the Vector API gets in
Java, and what it costs in risk and start-up time.

Unless a section says otherwise, figures are from one core of a shared AMD EPYC (family 26, about
4 GHz), as the best of many short rounds of `GroupBenchmark`. AVX2 is the same core with
`-XX:UseAVX=2`. When the machine was crowded, the same code ran up to 1.7 times slower.

## Result

Per item, in µs. The last column is a quiet, older EPYC that has only AVX2 (best of three runs).

| | scalar | AVX2 | AVX-512 | older EPYC, scalar / AVX2 |
|---|---|---|---|---|
| decode, 256 at once | 3.6 | 1.4 | 0.58 | 6.0 / 2.0 |
| Diffie-Hellman, 256 at once | 45 | 14 | 7.0 | 72 / 22 |
| Diffie-Hellman, alone (always scalar) | 45 | 47 | 48 | 72 / 74 |
| fixed-base term, in a sum of 37 | 13 | 3.5 | 2.1 | 22 / 5.7 |
| multi-scalar term, 210 terms, half of them short | 6.2 | 2.4 | 1.7 | 9.5 / 3.9 |
| the same, 50,000 terms | 3.5 | 1.4 | 0.93 | 5.7 / 2.4 |
| sign, 64 at once | 21 | 7.7 | 4.3 | 36 / 12 |
| verify a signature, 64 at once | 17 | 7.5 | 6.1 | 30 / 13 |

The whole protocol in memory, in µs a ballot, as the best batch in 3 s of a throwaway loop over
`LocalCaster` and `BallotVerifier`:

| | batch | scalar | AVX2 | AVX-512 |
|---|---|---|---|---|
| voter | 64 / 4 / 1 | 2,213 / 2,564 / 3,334 | 675 / 805 / 1,083 | 423 / 515 / 743 |
| mask | 64 / 4 / 1 | 144 / 173 / 201 | 45 / 62 / 153 | 28 / 53 / 144 |
| seal | 64 / 4 / 1 | 2,123 / 2,401 / 2,931 | 633 / 729 / 1,064 | 380 / 456 / 714 |
| verify | 60 / 10 / 1 | 202 / 312 / 1,035 | 82 / 114 / 358 | 55 / 78 / 237 |

Vectors win by 3.7 to 5.6 times with full batches, and still by about 4 for a lone voter, sealer or
verifier, because one session fills the lanes. A lone mask gains little: it is two chains of 253
doublings, each in one lane. That is why the booth gathers requests. The scalar back end stays for
short commands, lone products, and machines without wide vectors.

## The limbs

A prototype with five 51-bit limbs in doubles had given wrong products just above 2^51. Six signed
limbs of 42.5 bits take 36 products where five take 25, but leave so much room that no sum needs a
carry and the factor 19 goes in before the product. Counting operations on paper gave about 180 for
either, so we took the one with the short proof (in `VectorProducts`). It measured 2.8 ns a product,
against the prototype's 2.7.

Two tests share the proof. `MagnitudeTest` runs every formula on bounds in place of values, and finds
that no operand exceeds magnitude 4. `FieldTest` multiplies limbs at that extreme, with every pattern
of signs. To see that it can fail, we raised its magnitude: 5 passes and 6 fails, which is where the
proof's largest column passes 2^52.

## Kernels tried

In ns per lane, AVX-512.

| | measured | kept |
|---|---|---|
| Product written out (b75d88c) against a loop over columns (c0c0e3c) | 2.8 against 3.7 in a dependent chain, but 19.7 against 19.2 for a point addition | the loop: shorter, and as fast where it counts |
| Bounds checks off (`VECTOR_ACCESS_OOB_CHECK=0`) | addition 20.0 against 20.7 | no: within the noise |
| Every vector aligned to 64 bytes | addition 18.0 against 20.7 | no: it needs a JVM flag or memory off the heap |
| Some additions done as multiply-adds, to balance the execution units | addition 19.3 to 21.5 against 19.2 to 21.2 | no |
| Repeated squaring kept in registers | decode 665 to 694 against 727 to 922 | no: a second copy of the kernel |
| Two square roots interleaved (015cb92) | square 1.4 against 2.1; decode 560 to 579 against 756 to 810 | yes; on the older AVX2 machine it gains under 10% |

We expected bounds checks to matter, since Flight Recorder puts up to 36% of an authority's samples in
`Objects.checkIndex`. Switching them off changes nothing, and `perf` puts that time in the product
kernels, whose machine code has one short run of checks at the top. The samples are misattributed.

## Warming up

Until the optimising compiler has compiled a kernel, every vector in it is an object. So a process
starts scalar, and `Group.warmUp` calls the kernels until none of them allocates. That test
needs no clock, so a crowded machine cannot fool it. It takes 0.3 to 0.5 s, or 0.7 to 0.9 s while
another thread is casting ballots in the same cold process. We had planned for over a second.

Setting up a one-member election and casting its ballot in a cold process takes 0.43 s scalar and
0.76 s with vectors forced, so short commands stay scalar.

At first only callers started the warm-up, and the audit never did. Nothing failed: it just ran on the
slower back end. Now the group starts it by itself after 10,000 decoded or encoded points.

We also suspected that inlining kernels into their callers made start-up compilation long. Forbidding
it changed the optimising compiler's total from 6.6 s to 6.2 s, so we left it.
