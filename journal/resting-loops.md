# Loops that rest

## The problem

An authority's servers spent three times the cost of their arithmetic on each ballot. Earlier profiles were [flat](handshakes-and-sockets.md#what-a-member-costs), and
separate drills differ by more than most changes gain. So each variant here ran on one or two of the seven authorities **of one drill**, which share their load and
their neighbours. Two authorities with the same code then agree within 1 to 2%.

The drills were from home with 4 s of reading, 900 or 1,100 members a second and four replicas, on 13 cores of a shared AVX-512 EPYC. Each JVM was sized for two cores.
CPU is the kernel's count for each thread over the last 35 s of about 90, scaled to seven authorities. It leaves out counting and compiling.
Profiles are from async-profiler, with kernel and native frames.

| threads | µs a ballot at 2f79c06 | the largest parts |
|---|---|---|
| Rounds | 1,735 | Masks 940, of which ML-KEM 360 and Diffie-Hellman 315; responses 285; her signatures 205; going to sleep 120 |
| Prepared sessions | 350 | Fixed bases |
| Members' loops | 1,370 | BoringSSL's handshake 275; writing to sockets 170; going to sleep 160; the ticket 50; choosing the certificate 45 |
| Peers' loops | 580 | Going to sleep 100; checking receipts 60 |
| Accepting, and collecting garbage | 65 and 45 | |

A ballot took 23 context switches. In a tight loop a whole connection costs [275 µs](transport-on-netty.md#what-it-costs), which is what BoringSSL's part alone cost here.
So no stage was slow. We take it that each ran with cold caches, since a loop woke for one small thing and slept again. The machine has no counters that could show it.

## Resting

We had a loop that serves a crowd sleep after each turn, so that it finds several things to do. Other threads need not wake it either.

| turns begin this far apart | members' loops and accepting, µs | all threads | context switches |
|---|---|---|---|
| No rest | 1,590 | 4,395 | 23.5 |
| 5 ms | 1,429 | 4,209 | 18.2 |
| 10 ms | 1,327 | 4,080 | 16.6 |
| 20 ms | 1,142 | 3,822 | 15.2 |
| 10 ms, and accepting rests too | 1,249 | 3,985 | 16.3 |
| 20 ms, and accepting rests too | 1,065 | 3,763 | 14.5 |

We built 20 ms (0893856) because her ballot is now sealed while she reviews, so only her post is delayed after Cast. That change gathered much of the same work, and on top of it
the gain is smaller: from 3,300 to 2,980 µs, or from 3,480 to 3,140 with JVMs sized for four cores. In one drill with each build, her median wait rose from 46 to 60 ms.

This saves CPU at the loads that a cluster is sized for. A loop that is short of CPU finds several things at each turn anyway, so expect little gain in the highest rate.
With all servers on four cores of a very busy machine and 1,500 offered a second, the backlog drained at 438 a second with rests and 433 without, in one run each.

**We took it out again.** Her wait comes before the cores, and it saved CPU only where CPU was to spare, so no cluster could be smaller for it. It also needed
four exceptions:

| a loop did not rest | because |
|---|---|
| With under 100 strangers | Things come too seldom to share a turn. |
| While handshakes are near their share | Their timer takes lateness for a shortage of CPU. |
| For 100 ms after accepting has paused | Only 16 hellos may wait for each loop, so rests would cap handshakes at 800 a second. |
| For 100 ms after a piece of a download | Each 64 KiB of a file takes a turn, which would be 3 MB a second. |

Our first try at resting the accepting thread let in 50 members a second. Netty accepted one connection for each `epoll_wait`, whatever its limit on messages, since it
compared the new descriptor with the bytes that it had asked for. It now empties the queue.

## What else was tried

Each row is one authority against another, in one drill.

| option | change in CPU | kept |
|---|---|---|
| No flush after a read that wrote nothing, and ML-KEM keys given to the JDK raw | Within the noise, as the profile's 75 µs predicts; 4% of a replica's peer loops | yes |
| Resting the peers' loops too, for 4 or 10 ms | 4% or 6% less | No. It delays every receipt, and must never apply to a replica's consensus. |
| One thread for members and one for rounds, in place of two each | 5% less | No. A storm of handshakes needs every core. |
| Netty's pooled allocator in place of the adaptive one | 2% more | no |
| Huge pages for `malloc` | 2% more | no |
| A young generation of 24 MB, to stay in the cache | 10% more | no |
| No bounds checks in the Vector API | none | no |
| Avoiding Netty's exception when a client closes without TLS's goodbye | 17 µs in the profile | Not built. A TLS handler that is taken out passes its unread bytes on as if they were plain text. |
| Giving BoringSSL the key once, in place of a callback for each handshake | 45 µs in the profile | Not built. It needs Netty's internal classes. |

[The compiler's options](jvm-options.md#inlining-again) were compared in the same way.

What is left is mostly cryptography that batching cannot help: seven ML-KEM encapsulations, fourteen Diffie-Hellman products, a prepared session and a TLS handshake
come to 1.2 ms.

## Load generators

On one machine they had the options of a bulk command. With a node's, each one's optimising compiler took 11 s in place of 24. Steps of members who
are still reading are now gathered for 40 ms, where they had 2.5 to 10. With the early seal, that took a warm voter from about 3,700 µs to 2,900; the two were not measured apart.
