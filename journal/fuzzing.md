# Fuzzing the decoders

Every decoder of outside bytes is listed once, in the `fuzz` module, with a valid sample. A decoder may
accept or throw `IllegalArgumentException` or `IOException`; where a format has one encoding, what is
accepted must also encode to the same bytes. `scripts/fuzz` runs Jazzer over that list, and
`MutationTest` runs 1,500 seeded mutants of each sample in the test suite.

One Jazzer target picks the decoder by its first byte. That shares one corpus and one warm JVM. The cost is
speed: the decoders that check signatures are slow, and hold a process to 2,300–4,300 inputs a second.

| run | inputs | findings |
|---|---|---|
| 3 processes, 150 s | 1.03 million | none |
| 4 processes, 300 s | 5.12 million, 3,830 edges | none |

A run between them was stopped by hand for a while, and so reported time-outs of 1,051 s that were no finding.

The likely reason for so few findings is that the binary formats share two small readers that check lengths before
they allocate.

Not reached: what lies behind a valid signature or checksum, since the fuzzer cannot make one. The
bodies of commit and respond requests, the sequencer's files and an authority's checkpoint are covered by
seeded tests of damage instead.
