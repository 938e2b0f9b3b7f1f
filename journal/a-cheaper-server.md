# A cheaper server

With three sites down, [the servers' CPU bounded the main job](earlier-runs-at-the-peak.md). The goal was half of it.
**These changes take about an eighth off a server with AVX2, and less with AVX-512.** No message changes. What is left has no large part.

## The roofline

Shares are of three calm servers of run E, which had AVX-512, four cores and 385 ballots a second each. The kernel and the machines' tunnel took over half as much again. The floors are estimates.

| for each ballot | work | share, % | floor |
|---|---|---|---|
| Fixed bases | 170 terms of 51 additions | 20 | About half of that, if a core were not shared: [products alone](arithmetic-near-its-floor.md#the-roofline) |
| ML-KEM for notes | 7 keys, of 44 permutations each | 10 | About a tenth: the permutations alone, in lanes |
| Diffie-Hellman for notes | 7 variable bases | 5 | Near it |
| SHA-512 | | 4 | A third, in eight lanes |
| Her handshake | BoringSSL's plain C | 15 | A third, with the best known code |
| The rest of her connection | 28 packets, and about 30 system calls | 17 | 16 of each, if every ack rode on data |
| Peers' links | Frames, probes, her post and pings | 12 | One frame to each authority in each round |
| Checking her requests; commit and response, less their fixed bases | | 6 | |
| Compiling; collecting | | 2; 2 | On one core at 42 ballots a second, compiling was still 19 after four minutes |

Her 28 packets are 3 to connect, 2 for the handshake, 8 for her four requests and their answers, 1 beat, 1 ack of the settings, 3 to close, and 10 bare acks. An answer takes longer than the kernel holds an ack back.

## What each change gains

| change | gain by itself | method |
|---|---|---|
| ML-KEM in lanes | A key: 47 to 14 µs, or 99 to 21 with AVX2 | The quickest of 50 or more batches of 512, in turn with the JDK's, on a busy EPYC of family 26 |
| | All masks: 0.78, or 0.70 with AVX2 | Ratios, as [before](cheaper-sealing.md#what-each-change-gains): builds take turns at `StepBench` in one JVM. Untouched steps gave 0.97 to 1.04 |
| | Garbage for all masks: 368 to 183 KB | `StepBench` |
| | On a fleet it is 4.7% of a server, from 10.0 | Profiles of calm servers with AVX-512, in two runs |
| SHA-512 in lanes | Verifying 0.95, a commit 0.94, a response 0.90, masks 1.00 | Ratios, with AVX-512. AVX2 gave 0.98 to 1.04, so it keeps the JDK's |
| One frame for each 80 ms; the ack of the settings rides on her commit | 65.5 to 59.6 packets a ballot, and 18.1 to 14.4 wake-ups | `SealerBench 42 12 60`, one run each. Packets include those among its three other authorities |
| No exception when she closes; a round's tickets are signed together | 0.6 and 0.9% were those parts' shares | The profile. Neither was timed by itself |
| The reserve grows whenever the machine is under 70% busy | It moves work and saves none. Run E's servers spent 11% on preparing while three sites were down | Not timed. Only an idle server had stocked up, and those never were |

Together, without SHA-512 and the reserve: a drill from home with 7 servers and 4 replicas, 60 ms apart, on 32 quiet cores with AVX2. It started cold, held 1,400 ballots a second for 30 s, and then 300 for 24 s.
Figures are µs a ballot of all servers' threads, by the kernel's count. Compiling and the stock, which refills as CPU allows, are left out.

| | before | after, three runs |
|---|---|---|
| At 1,400: rounds; peers' links; members' loops | 2,643; 1,169; 1,990 | 2,061 to 2,096; 1,039 to 1,076; 1,981 to 2,057 |
| All those | 5,802 | 5,110, 5,164, 5,228 |
| At 300: rounds; peers' links; members' loops | 2,880; 3,114; 2,401 | 2,248 to 2,536; 2,183 to 2,466; 2,275 to 2,514 |
| All those | 8,395 | 6,706, 7,330, 7,516 |
| The machine's packets a ballot, at 1,400; at 300 | 42.7; 66.3 | 40.5 to 41.3; 60.4 to 60.8 |

The old code ran three times too. In two of those runs the host took cores away and a backlog formed, so only the third is shown. **Members' loops did not get cheaper.**

## Our own ML-KEM

We had [kept the JDK's](arithmetic-near-its-floor.md#what-is-left), so as not to write more code on secrets. It has vector code only for AVX-512, and [Bouncy Castle's](server-cost.md#what-was-tried) has none.
Encapsulation is the easy half. It has no secret key, and its output is fixed by the key and 32 random bytes, so a test can compare every byte with the JDK's. Making keys and decapsulating stay the JDK's.

Coefficients are whole numbers in doubles, so a transform needs two or three reductions, and Keccak and the polynomials have the same lanes. Only sampling the public matrix branches.
`TimingProbe` gave t = -0.5 for a fixed message against random ones. Model-reviewed only. Compiling it takes about 1.7 s of CPU, so a process waits for its first 1,000 keys.

## Longer rounds

A round of early steps probed each authority for its commits, and then sent each its orders. It now sends the orders with the new mark, and probes only those that get none.
Such rounds come every 80 ms in place of 40. That is before Cast, but one who presses Cast during a step waits up to 40 ms longer. Masks still gather for 40 ms, since sealers judge an authority by them.

The simulated crowd placed a trial in any round, where a server has it wait in the members' lane. With two kinds of round, its trials then travelled alone, and a liar could spare them. The model now does as the server does.

## What failed, or was not built

| option | result |
|---|---|
| Giving BoringSSL the key once, as a credential ("Spare each handshake Netty's choice of key", and "Go back to Netty's choice of key") | About 1.2% by the profile. Netty's callback must then be replaced, and the pointer that Netty makes public is the wrong one for that. The JVM crashed, [again](what-a-connection-costs.md#what-was-rejected) |
| Products three columns at a time, for AVX2's 16 registers ("Multiply field elements three columns at a time", and its revert) | A first form gave 0.92 to 0.99 with AVX2. Written tidily it gave 1.00 to 1.06, and up to 1.05 with AVX-512. One, two and six columns were no better in a loop of products |
| Plain X25519 for members' TLS | 3% by the profile. Recorded connections would fall to a quantum computer |
| Leaving her ML-KEM key out of the wrapping's hash | About 1% by the profile, for a new message format in three clients |
| Closing with a reset | One packet of 28 |
| Rarer probes on an idle server | The detector counts silence in ticks, and takes 300 ms of it for its own absence. Its rules would all have to count only while a frame is owed |

## What is left

A member's connection is now as dear as all the rounds, and no method in it has over 3%. Halving a server needs a TLS library with vector code, and fewer round trips in the protocol.

## A second check of the lanes

A model that did not write them checked the bounds of the doubles by hand, and found no branch or index that depends on a secret. It also compared the compiled lanes with the JDK, with AVX-512 and with AVX2.
Each run took 50,004 seeded keys, a quarter of them extreme and 986 malformed, and as many inputs to SHA-512. No byte or refusal differed. It measured no timing.
