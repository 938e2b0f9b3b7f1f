# Group arithmetic

No Java library that we tried has multi-scalar multiplication, so `group` implements ristretto255
itself, and its tests compare with curve25519-elisabeth. The field back ends, and the hardware behind
the figures here, are in [scalar-against-vector.md](scalar-against-vector.md). Figures are AVX-512.

## One set of formulas

A back end supplies only `Field`: products, linear combinations, table look-ups and moves, on however
many lanes it has. The curve, the encodings and the three methods below are written once, and the
scalar back end is the case of one lane. Callers never see lanes. They describe many sums (`Sums`) or
one large sum (`MultiScalar`), and the group packs them.

## Fixed bases

Casting one ballot takes hundreds of fixed-base terms, in sums of 1 to 37. Giving each lane a
different session would need eight sessions to fill a vector. So the lanes share the digits of one
scalar. We built that two ways.

| µs a term | a table for each lane (d5d2a85) | one table for all lanes (c1f593c) |
|---|---|---|
| one sum of 37 | 2.4 | 1.9 |
| 64 sums of 3 | 2.3 | 2.0 |
| 64 sums of 1 | 2.6 | 2.5 |
| one sum of 1 | 5.1 | 8.1 |
| read per look-up | 9 KiB | 1.1 KiB |
| memory per base | 9 KiB, or 72 KiB if used in short sums | 9 KiB |

We kept the second. Long sums are most of the work, there is one kind of table in place of two, and 85
bases fit in a 1 MiB cache. It has a price. One-term sums, as in signing, went from 12 to 18 µs on the
scalar back end and from 4.0 to 4.8 µs on AVX2.

We guessed that the shared table would nearly halve the cost, and that a permute instruction would beat
eight multiply-adds for the look-up. It saved a fifth, and the permute saved 4% more, at the cost of a
kernel for AVX-512 only. The point addition itself is most of what is left.

Later a permutation of 32-bit halves served AVX2 as well, and made five-bit digits pay. A base now
takes 16 KiB, or 29 KiB on four lanes. [server-cost.md](server-cost.md) has those figures.
Since then, sums over the same bases [go one to a lane](cpu-for-a-ballot.md), and a base takes 29 KiB on both.

## Variable bases

Secret scalars use Straus's method with signed 4-bit digits, one strand of terms to a lane. Every call
pays for 252 doublings, about 35 µs, however few lanes it fills. A lone product goes to the scalar
back end (41 µs against 52). Spreading one point's four coordinates over four lanes might halve that,
by our count of operations. We did not build it: it helps only batches of one or two, which cost
little in total when load is light and do not occur when it is heavy.

## The large sum

The bucket method updates a different bucket in each lane, which means gathering and scattering whole
points at every step. Here each lane sorts the terms by its window's digit and keeps one running sum,
so only the addend is gathered (see `Pippenger`). With half the scalars short, a term costs 0.9 µs at
1,260 terms and 1.6 µs at 210, which are batches of about 60 and 10 ballots. The bucket prototype's
figure, 0.9 µs for the same mix, was for 4,096 terms. So this is no faster at large sizes than the
prototype, though we had expected twice the speed.

Batch coefficients are drawn from -2^127 to 2^127 - 1, not from 0 to 2^128 - 1. There are as many, and
their signed digits fit in 128 bits with no extra window.

## Allocation

Working space was first allocated for each call. At four sessions a batch, that was more than half of
930 KB allocated a ballot. Keeping it per thread left 385 KB. On one core the time did not measurably
change; we kept it because many nodes share one machine's cache. The space is not erased, and holds
intermediate values of a thread's last operation.

## Constant time

No branch or address depends on a secret, and a look-up reads every entry. Java cannot promise that
the compiler keeps it so. `TimingProbe` times the scalar 1 against random scalars, 100,000 samples in
all, and gives Welch's t. Beyond about 4.5 suggests a leak.

| t | scalar | AVX2 | AVX-512 |
|---|---|---|---|
| scalar arithmetic | 0.9 | 0.2 | 1.6 |
| fixed base, encoded | 0.7 | -2.3 | 0.9 |
| two variable bases, encoded | 0.6 | -0.4 | 1.0 |
| control: the variable-time sum | -7,924 | -7,475 | -8,207 |

That was at 92cc99f. With permuted look-ups and shared inversions, t was from -0.7 to 0.7 on both
vector back ends. It covers warm code on one processor, and says nothing of power or frequency.
