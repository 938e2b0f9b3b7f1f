# Hidden seeds, halves and kits

With three sites down the surviving servers are the bound, and about half of their work is arithmetic. **These changes take 6% off it when all are present.
With three absent they take 5%, or 11% while there are kits.** A server that also has its sessions in stock saves 10%, 8% and 16%. The ballot does not change: the frozen sessions of 0.6.0 gave the same bytes.

## What each change gains

Each build had its own class loader in one JVM, and they took turns at `StepBench`'s rounds for 100 s, on a busy EPYC with AVX-512. A ratio is the median over neighbouring rounds, against the build before.
Steps that a change does not touch gave 0.98 to 1.07. Separate processes were useless: equal code differed by a factor of 1.7 from core to core.

| µs a ballot, and then ratios | before | hidden seeds | halves | kits |
|---|---|---|---|---|
| None absent: preparing; opening | 321; 39 | 1.10; 1.09 | | |
| All masks | 1,007 | **0.90** | | |
| Commit | 193 | **0.84** | | |
| Three absent: preparing; opening | 253; 32 | 1.09; 1.12 | | |
| All masks | 481 | **0.92** | | |
| Commit | 439 | 0.96 | **0.91** | **0.80** |
| Her commit | 522 | | 1.07 | |

A response takes about 100 µs, as before. A kit takes 340 µs to make and saves about 70, so only an idle server makes kits, after all its sessions.

## Hidden seeds

[The form on paper](hidden-parts-from-a-seed.md) overlooked helpers. A helper fetches a mask for a session at another sealer, and does not have that sealer's seed.

| form | verdict |
|---|---|
| Seeds from a root, and `d_j E` when a helper asks | A slot would have two kinds of hidden part, and the commit would have to say which |
| The seed is `k D_j` itself, and every note's key has its hash | **Unsafe.** A sealer shows her a false hash, no honest helper's note opens, and so four honest witnesses let her escrow an honest authority |
| The same, and a note says whether its authority was told the seed | A seed that the authority computed is right, so its note needs no hash. But it is **unsafe** against [an authority that lists a multiple of another's key](bugs/B2390.md) |
| The same, and the seed is a hash of `j` and `k D_j` | Chosen |

The sealer still makes seven fixed-base products, now while it prepares the session. Each authority saves one of a variable base. The coercer's checks are as before.
A revealed `k` must give every hash in the open reply before she blames an authority. Frames are now secret. Model-reviewed only.

## Halves

She sends each ciphertext as the `x` and `y` of its half, so that the sealer takes no square root to read it or to encode its sum. That adds 1,152 bytes to a commit with three absent.

**The prototype could leak.** It sent whichever half her arithmetic gave. A base may have a part of small order, and the half then shows the scalar's lowest bits: here, bits of a fourth share.
She now computes an eighth and doubles it twice, which leaves the one half of prime order. Java and the page then also send the same bytes.

## Kits

A kit has the sealer's 54 fixed-base terms of a commit with three absent that need no session, for any absent set. It is taken at the commit, whose answer waits for [the snapshot guard](bugs/B661.md), and is dropped with the sessions.
Masks' commitments are not stocked. A mask would no longer depend on its session, so a restored machine could give one twice.

## What is left

These are shares of three servers' CPU by async-profiler, in 45 s around a failure of three sites, at 9,000 members a second on 128 older cores. They are from before these changes.

| part | % | what stands in the way |
|---|---|---|
| Compiling | 15.6 | Most servers had just restarted. [The options](jvm-options.md) have been tried |
| Fixed bases: masks' commitments; preparing; commits; signing | 6.8; 5.8; 3.1; 1.0 | Within a factor of about two of [the floor](arithmetic-near-its-floor.md#the-roofline). The Vector API has no 52-bit product |
| Members' handshakes | 12.0 | BoringSSL's plain C. Its ML-KEM is 3.5 of that. Choosing plain X25519 would save it, and give up secrecy of recorded connections against a quantum computer |
| The rest of members' loops | 11.9 | [No part is large](what-a-connection-costs.md) |
| ML-KEM for notes | 10.4 | The JDK's. Nearly half is expanding her matrix, which each authority must do |
| Peers' links | 7.3 | A drill's simulated distance is part of it |
| Variable bases | 7.2 | Hidden seeds remove one of the two |
| The collector | 1.9 | [Collectors](collectors.md) |
