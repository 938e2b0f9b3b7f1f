# What a member's connection costs, and what could go

## The problem

With three sites down at 9,000 ballots a second, [the twelve servers that were left were full](sites-fail-on-many-machines.md). Members' loops and accepting took 38% of them, and each server made about 1,400 handshakes a second for 770 ballots.
On those machines every packet also cost about 50 µs in a tunnel on the same cores.

## The rig

`SealerBench RATE READING SECONDS taskset -c N ./quorate`, from lab's test classes, runs one real server on one core. Another process has the members, 60 ms away, three more authorities, and a stand-in for the board.
So three authorities are down, and the server gives masks to no other sealer. It runs in a network namespace of its own. The machine was a shared Xeon.

At 250 a second with 25 s of reading, before any change:

| for each ballot | measured | floor |
|---|---|---|
| Handshakes, with sockets to spare | 1.00 | 1 |
| Requests | 7.4 | 5: hello, open, commit, respond, post |
| Packets, with about 7 between nodes | 48 | 17 of hers: 3 to connect, 2 more for TLS, 10, and 2 to close. About 29 with two beats and the acks that find no data to ride on |
| System calls | about 55, of which 14 write and 12 read | about 17: accept, register, close, and 7 each way |
| Wake-ups | 6 to 8 | none on a full server |
| µs in members' loops | 880 to 1,160 | 165: the quickest known ML-KEM, X25519, signature and TCP. About 550 with this BoringSSL and these kernel costs |

Those loops and accepting, as percent of the whole process, by async-profiler:

| | the rig, with 10 s of reading | the full servers |
|---|---|---|
| BoringSSL's handshake: ML-KEM in plain C, X25519, P-256 | 12.4 | 8.6 |
| The kernel | 6.5 | 12.2 |
| Netty's channels | 3.8 | 4.0 |
| HTTP/2 | 3.6 | 3.1 |
| BoringSSL's records and set-up; Netty's TLS handler | 3.1; 1.5 | 3.2; 1.8 |
| Signing her ticket | 1.8 | 1.2 |
| `net`; the handlers | 1.6; 1.2 | 2.1; 1.4 |
| Choosing the certificate | 0.9 | 0.9 |

No Java method has over 0.3%. An idle connection holds about 8 KB of heap. So we removed messages and handshakes, and rewrote no layer.

## What each change gains

Five rigs ran side by side, three times, with their cores changed round: one with every change, and four with one taken out. Figures are from 100 to 120 s. Each server had 8,500 files, for about 7,100 members.
The servers' arithmetic, which no change touches, agreed within 5% in each run.

| | handshakes | requests | packets | µs in members' loops |
|---|---|---|---|---|
| Every change | 1.00 | 5.1 | 38.1, 38.3, 38.2 | 1,044, 1,016, 1,026 |
| Readers say hello every 10 s | 1.00 | 7.5 | 45.7, 45.7, 45.5 | 1,259, 1,189, 1,224 |
| It hangs up from 72% of its files | 1.19 | 5.1 | 39.7, 39.7, 39.6 | 1,154, 1,087, 1,096 |
| Its settings go alone | 1.00 | 5.1 | 40.1, 40.2, 40.1 | 1,052, 1,031, 1,023 |
| A post's second beat comes at 200 ms | 1.00 | 5.1 | 40.2, 40.2, 40.2 | 1,055, 1,035, 1,031 |

The last two save two packets each. Their CPU is within the noise.

**Sockets.** A fixed fifth of the files was kept for links and data, and readers were sent away from nine tenths of the rest. A server really uses about a hundred, and three lying authorities could hold 936 more.
Links and loops are now counted as they open, so readers keep their connections up to about 18,500 of 20,000 files. A server that cannot open a file stops, so 512 are still kept for data. With 2,000 files and far too many readers, the most open was 1,319.
Past about 650 members a second for one process, with 25 s of reading, the excess still pays twice: about 450 µs and 8 packets each.

**Hellos.** The sealer now names the gap, 40 ms for each open connection, up to two minutes. A small election is as it was. The price is that at a peak a reader learns of an early close only at her review.

**The beat.** Only the server changed. She notices a silent sealer as soon as before, and a proven post has 200 ms less slack before she doubts it.

**Frames.** A round let in 12 members, so a gathering of 30 became three frames to each authority. It now takes its idle threads' members too. In `quorate crowd`, with one server of four cores for each authority, seeds 1 to 3:

| members a second for each server | frames a ballot, before | after | p99 in ms, before | after |
|---|---|---|---|---|
| 440 | 0.77, 0.77, 0.76 | 0.50, 0.49, 0.50 | 477, 487, 470 | 482, 482, 462 |
| 880 | 0.67, 0.67, 0.67 | 0.37, 0.36, 0.36 | 503, 498, 486 | 512, 505, 498 |

It was not measured by itself on real servers.

## What was rejected

| option | why |
|---|---|
| A whole frame of members in any round with no line | Built as "Let in all who have gathered in one round, unless there is a line", and reverted. On a full server the queue formed behind the gate, where it is not seen as a line. With three late peers, receipts fell from 87% of capacity to 72% |
| Keeping only a hundredth of the sockets free | With 150 sockets that is one. Full replicas shed more members, who then searched for others: 78 connections in ten minutes, where a test allows 73 |
| Giving BoringSSL the key once | About 1% of a server. It needs a raw pointer and a class that Netty calls internal. Our first try passed the wrong pointer and crashed the JVM, and we went no further |
| Our own HTTP/2 | Not built. All of that layer is 3% |
| Resuming her TLS session | Not built. Browsers resume with a fresh key exchange, so only the signature goes, about an eighth of BoringSSL's handshake, and every member pays for a ticket |
| No connection until review | Not built. It would end second handshakes, but she would learn that she has voted only after answering, and have no ticket at the deadline. A hasty member would search for a live sealer after Cast |
| A ping each second while she reviews, to find a dead sealer early | Not built. By arithmetic 9% of a second's members would still be caught, which leaves the p99 as it is, for 17 more packets |

## What is left

The handshake is a third of a connection, and more than a third of that is BoringSSL's ML-KEM, which has no vector code.
While sites are down, their readers come to the others as well, so a ballot costs about 1.4 handshakes there for the first half minute.
