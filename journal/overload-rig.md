# Overloading a real cluster on one machine

## The problem

Release 0.3.0 passed its drills and then collapsed on a fleet. The drills on one machine could not have shown it:

- The single generator ran out of its 20,000 files before the servers ran out of anything.
- Servers with 32 cores are overloaded only at thousands of voters a second, and the generators then need the same cores.
- Voters counted as lost only when nobody had been answered for a minute. A collapsed cluster still answers a few each second,
  so the drill never ended.
- Nobody reloaded the page, which is what people do while they wait.

## Choices

**Generators are processes**, even when one would do. That is one path, and voters can no longer take the files that the drill needs to
restart a node. The same JVMs play the throwaway election first. Their number allows three files for each voter of the busiest 30 s.
With up to 88,000 waiting on 18 generators, no connection failed for want of a file or a port.

**Servers are pinned to a few cores that they share.**

| way to cap them | verdict |
|---|---|
| A cgroup quota for each | Not tried. It needs root, and stops a process for the rest of each period. |
| A duty cycle of SIGSTOP and SIGCONT | Not tried. It is the `pause` fault many times a second, and the question is whether load is taken for failure. |
| `taskset` | Chosen. Any user may, and nothing is stopped. The price is that one server's storm slows the others, and a paused one gives them its share. |

They are confined only after the warm-up. A cold smoke run cost 88 ms of server CPU a ballot, against about 10 ms on the warmed rig, so
compiling would have taken most of three cores.

**A voter is lost two minutes after the close.** Taken literally that would lose the slow readers of a healthy run: with a median of 25 s, the
last of two million press Cast more than three minutes after they came. So each has at least a minute from her own Cast.

**Capacity is the best 20 s of the same run.** The best 5 s were tried first, and gave 507 and 654 a second where 20 s give 351 and 496. They were
the burst of receipts after a stall. A run that is behind from start to end understates its capacity either way.

## 0.3.0's casting on the rig

Commit `8461f0c` has these instruments and 0.3.0's casting code; `rig-close-10x.json` is from `1ba789c`. Each row is one run of
`./quorate drill workloads/NAME.json --out run`, with 14 servers on three cores of a 32-core AMD EPYC. **The machine was shared** with builds and
tests, at a load average of 40 to 140. Other work could use the servers' cores, and every run reported generators short of CPU at times.
So the counts say more than the rates do.

| workload | most waiting | receipts/s: best 20 s, worst 5 s | p99 to any answer | connections: mean, most | standby slots | after the close |
|---|---|---|---|---|---|---|
| `rig-3x` | 20,295 | 351, 103 | 109 s | 2.5, 14 | 31,708 | nobody was waiting |
| `rig-10x` | 84,139 | 496, 84 | 278 s | 2.9, 23 | 132,709 | nobody was waiting |
| `rig-close` | 19,352 | 263, 190 | 77 s | 5.4, 14 | 2 | last answer after 73 s |
| `rig-close-10x` | 84,863 | 191, 104 | cut off | 4.9, 24 | 9,865 | **59,005 attempts lost** |

Connections here are finished handshakes only. Later commits count every dial.

A wrong guess: that overload alone would lose voters. Both bursts drained, though throughput fell to 29% and 17% of the best, and load alone
put about one slot of each ballot on standby. As on the fleet, it took the close to lose them. Two minutes after it, the servers had told
28,000 of 87,000 members that voting was over, which is about the rate at which they had been casting whole ballots.

## The fleet's tables

One four-core host made the roll and seven tables while all the others waited, which took 40 of a full run's 100 core-hours. Now each host
computes all eight columns for a range of members. Dividing by table would have used only seven hosts, after the roll. The first host joins the
slices and still checks the roll, hashes and signs. A slice ends with the definition's hash, since a first host that restarts makes new keys, and
nothing else would notice a table made with the old ones.

With 2.4M members and six hosts of four threads on the same shared machine, the slices took 68 s, joining and signing 7 s, and passing
the files on 8 s. Only the first of those shrinks with more hosts. It has not been timed on separate machines.
