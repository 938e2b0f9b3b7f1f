# Handshakes, sockets and held requests

## The problem

A server pays for a handshake before it can say anything, so in a storm handshakes are the load. Version 0.3.0 counted them: eight a turn, and
one every 2 ms when crowded. A count fits one machine, one certificate and one state of the compiler. Frames from other authorities shared
threads with those handshakes, so a busy authority looked silent. At the limit on sockets, each new socket closed an old connection before
its own handshake was paid for, and took one with a request in flight if it found no idle one among the oldest 32.

## A share of the CPU

The aim is a quarter of what the process really gets, which may be far less than its cores.

| what the quarter is taken of | verdict |
|---|---|
| The time on the clock | Not built. A thread that mostly sleeps is favoured by the scheduler, so it would keep its quarter of a core while the ballots lost theirs. |
| The CPU time that the process used | Not built alone. With a stalled board there is a line and no work, so the allowance would shrink towards nothing on an idle machine. |
| That, and idle time read from `/proc` or the cgroup | Not built. Each way of capping a process needs its own reading, and a stopped process shows in none. |
| That, or the time in which a 10 ms timer was on time, whichever is more | Chosen. Any shortage of CPU makes the timer late. |

It took two corrections. Judged period by period, a timer that happened to be on time passed for an idle machine: a process with half a core let
in 450 a second, against 690 with a whole one. So lateness is now carried over. Then a process with no other work, on a machine with a load of 114,
let in only 70 to 96 a second, since it earned a share of ever less. So a quarter of the time that it slept always counts.

`StormBench taskset -c N` with `-Dbusy=true -Drate=1500 -XX:TieredStopAtLevel=1` offers 1,500 connections a second to a crowded server on one core.
These are the last three rounds of one run each, on a shared AMD EPYC with a load of about 60:

| server | cores that it got | let in a second | share left for other work | an open connection's answer |
|---|---|---|---|---|
| Counting, as in 0.3.0 | 0.92 to 0.99 | 299 to 323 | 62 to 66% | under 1 ms |
| A quarter | 0.96 to 1.00 | 585 to 649 | 54 to 58% | 1 to 2 ms |
| A quarter, beside two spinning processes | 0.53 | 332 to 422 | 44 to 45% | 0 to 11 ms |

The quarter covers the handshakes alone. Accepting and closing those who are shed, and answering those who are not, took another fifth of the core.
So shedding is not free, and a large enough storm still takes a whole core. With a quarter of a core and 2,500 a second, an earlier build let in under 100 a second.

## Who waits, and who is closed

The newest hello goes first, always. In a burst the order does not matter, since all are served. In a lasting storm, first come first served would
make everyone who gets in wait the whole 3 s, by when she has gone elsewhere. A waiting socket is still read, so one whose client leaves costs no handshake.

Sockets that have had no handshake are counted apart, and make room for each other. Otherwise a storm would close idle readers, each of whom then
needs another handshake.

We first left accepting on one of the public loops, and had it empty the kernel's queue at each turn. On a cold server the queue still overflowed 28,344
times in 24 s at 2,500 a second. With a thread of its own it overflowed 0 times. That costs one more wake-up for a connection that would have stayed on the accepting loop.

A peer is known only after its handshake, so its connection changes threads then. Moving it at the hello, by the server name, would be simpler, but anyone
can send that name. For the same reason those handshakes have a share too. Someone who floods that name can delay a peer's new connection, but not its open ones.

## Beats

A page cannot read interim responses, trailers or pings, so beats go in the body, and the real status follows them. A request with no beat keeps
its ordinary answer, so an idle server and `curl` see nothing new. In Chromium, beats 300 ms apart were each read within about 10 ms, and an abort reached the handler and
ended the connection.

`TransportBench` holds 12,000 requests on as many connections. Each adds 722 bytes of heap, and a beat costs the server 12 µs, so beating all every 2 s takes 7% of a core.

## What a member costs

`MemberBench` sends one connection and five requests, two with a beat and one with a 9 KB answer, one member at a time. We had guessed that settings, window
frames, timers and flushes hid much waste. A trace of the system calls showed little: one read for each request, one write for each answer or beat, and no timer for a connection.

| for each member, at the server | before | after |
|---|---|---|
| Packets, both ways | 27.7 | 25.8 |
| Writes to the socket | 8.7 | 7.8 |
| Reads | 8.5 | 7.7 |
| System calls, without those for locks | 45.7 | 44.4 |
| Wake-ups of network threads | 9.7 | 10.3 |
| Bytes allocated | 40,000 | 40,400 |
| µs of CPU, over rounds on a busy machine | 790 to 1,230 | 940 to 1,270 |

The rows of calls compare builds that both had the accepting thread. The others compare with 0.3.0's way of accepting. One packet went by writing the settings with the first answer, and one
by letting acknowledgements wait for answers. **No gain in CPU was shown.** In a profile of the warm server the kernel is 40%, much of it going to sleep and waking, BoringSSL 26%, and all Java 25%, with no method
over 1%. The pinned key is already P-256. [Resting between turns](resting-loops.md) later saved much of that waking. Netty also makes one exception with a stack trace when a client closes without
TLS's goodbye. We left that, since avoiding it means taking its handler out of a closing connection.
