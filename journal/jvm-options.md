# The launcher chooses the JVM's options

## The problem

The published figures needed eight options that an operator had to work out from a table, and drills ran with a third set of their own. Nodes
also cast throwaway ballots for up to 6 s at each start, which kept a restarted authority away and put the laboratory's code on every node.

## Choices

`scripts/jvm-options.sh` holds the one rule, and a drill asks it for its nodes' options. It is shell, since a second JVM to choose the first one's
options would slow every restart.

| option | why |
|---|---|
| Collector, heap and young generation | The rules that the runs of 0.2.0 had arrived at. |
| No `AlwaysPreTouch` | It was recommended. But it touches gigabytes before a restarted node listens, and nodes that share a laptop would each take their whole heap. It was [measured later](arithmetic-near-its-floor.md#pauses), and is now on where a node has the machine. |
| Tenuring after one collection; compact headers | A connection or a session lives for many collections, and would be copied at every collection. Chosen by reasoning, and not measured apart. |
| The same for every role | We had no figure that told the roles apart. Commands differ: brief ones get the serial collector, and bulk ones half the memory. |

`MaxRAMPercentage` silently turns compressed pointers off on a large machine, even with the heap capped at 31 GiB, so bulk commands ask for them.

## The AOT cache, again

CPU seconds for the miniature election, on two JVM cores of a very busy machine, three runs side by side. The cache was trained on that very
run, which flatters it.

| | CPU, s |
|---|---|
| Nothing | 18.5, 16.4, 18.5 |
| The class archive | 16.2, 14.6, 16.2 |
| JDK 25's AOT cache, with method profiles | 16.4, 13.8, 16.2 |

The Vector API's module still turns off the cache's module graph, as [before](restart-recovery.md#class-archives). The archive stays, since it is
made without running any of our code.

With all eleven nodes of a small election killed, each JVM sized for two cores but not pinned, and 50 members a second, the first receipt came
3.1 s after the restart, in one run on a busy machine. An election so small never rehearsed, so that says nothing of what the rehearsal's loss costs a
node that restarts under a peak. The handshake queue and the other nodes' watch for slow peers must carry that now.

## A cold server

We feared that a restarted server would meet its peers' 3,000 masks a second in the interpreter. `ColdServerBench` shows that it does not fall behind
with masks alone. On four pinned cores of a busy machine, one run each:

| | first mask, s | masks in second 1 | in 30 s | longest wait, ms | CPU in 30 s, s | flat out: masks in seconds 1, 2, 10, 30 |
|---|---|---|---|---|---|---|
| Before | 1.5 | 2,941 | 89,998 | 203 | 19.8 | 8,449, 11,747, 26,911, 29,274 |
| After | 1.7 | 2,992 | 89,998 | 143 | 17.9 | 6,018, 10,795, 25,007, 31,212 |

Other work shared those cores, so only the CPU column says much. We built no rehearsal: it would keep away a server that can already help.
What a cold node does cost is its optimising compiler, about two fifths of whose time goes on `group` and `protocol`.

| option | result | kept |
|---|---|---|
| Compile the vector kernels after a fiftieth of the usual calls | Warming them takes 0.55 s of CPU in place of 1.3, and 0.2 s by the clock in place of 0.7. They are as fast. | yes |
| Also wait for each kernel's compilation | 0.5 s of CPU, and 0.35 s by the clock | no |
| The AOT cache with profiles, trained on the same bench | 14.6 and 13.6 s of CPU in the first 12 s, against 14.1 and 13.6 | no |
| Three times the calls before the optimising compiler | 12.0 and 11.0 s, against 12.5 and 11.4 | no |
| `dontinline` on the group's small operations | `StepBench` compiles in 8.4 s against 10.1, where `InlineSmallCode=1000` gives 6.4 | no |
| `InlineSmallCode=1000` | below | yes |

Separate drills had differed by more than that option does. So we gave it to three of the seven authorities of one drill, which have the same
load and the same neighbours. These are CPU seconds of one authority, from home at 600 a second:

| `InlineSmallCode` | compiler, in 110 s | rounds and network, in the last 50 s |
|---|---|---|
| 2,500 (the default) against 1,000, first drill | 19.1, 12.9 | 22.6, 22.7 |
| The same, second drill | 19.4, 12.8 | 26.1, 26.4 |
| 1,000 against 500, third drill | 12.6, 9.3 | 24.1, 24.2 |
| 1,000 against that with `FreqInlineSize=120`, third drill | 12.6, 10.1 | 24.1, 24.0 |

So a third less compiling costs about 1% of warm speed. The last two rows look as good, but rest on one drill, and such settings were slower
in [an earlier loop](restart-recovery.md#compiler-options).

## Inlining, again

We looked for a cheaper compiler once more, with [one variant to an authority](resting-loops.md) in drills of about 100 s. The optimising compiler took 12 to 15 s of each
process, spread over 2,900 compilations. A fifth of that was for methods that it had compiled before.

| added to the launcher's options | the optimising compiler | warm CPU |
|---|---|---|
| `InlineSmallCode=700 FreqInlineSize=200`, two drills | 13 to 20% less | 0 to 3% more |
| `InlineSmallCode=500 FreqInlineSize=120` | 34% less | 3% more |
| `InlineSmallCode=500 FreqInlineSize=50 MaxInlineLevel=6` | 47% less | 6% more |
| Only the quick compiler for Netty's methods | 12% less | 17% more |
| No unrolling of loops, or fewer passes over them | 0 to 6% less | the same |
| The optimising compiler after a third of the calls | 9% more | the same |
| No quick compiler | 29% more | the same |
| No pruning of branches that were never taken, so no compiling again | the same | 9% more |

We kept none. Each second of compiling is saved once, and an election pays the warm cost for two days.

## Compiling early

A minute into a drill at 300 a second, compiling was still 24% of the authorities' CPU and 33% of the replicas'. A node that restarts at the peak pays that when CPU is shortest.
Earlier tries had changed the inlining or the thresholds. We tried both together: cheap compilations can come early, and code then leaves the profiling tier sooner.

Each variant had one authority and one replica of a drill at 250 a second, on 15 busy cores of a Xeon. The figures are CPU seconds of the authority, and then the replica.

| `InlineSmallCode`, `FreqInlineSize`, calls before the optimising compiler | compiling, from the start | other work, in the last 24 s | all, in 74 s of load |
|---|---|---|---|
| 1,000, 325, 5,000, as before | 25.6, 25.2 | 8.9, 8.0 | 38.6, 36.0 |
| 500, 120, 5,000 | 18.0, 18.9 | 8.8, 8.2 | 34.0, 33.9 |
| 250, 60, 5,000 | 14.1, 13.5 | 9.2, 8.7 | 32.9, 31.1 |
| 500, 120, 30,000 | 14.6, 13.4 | 9.9, 9.2 | 37.6, 35.7 |
| 500, 120, 1,500 | 20.3, 21.8 | 8.6, 8.1 | 33.9, 32.8 |
| A second drill: as before | 27.4, 27.8 | 10.1, 9.3 | 45.6, 44.0 |
| 350, 80, 1,500 | 18.8, 18.7 | 9.9, 9.5 | 37.3, 36.1 |
| **350, 80, 600** | 20.7, 19.8 | 9.9, 9.3 | **37.4, 35.7** |

The last row made warm verifying 11% slower in `StepBench`, since the helper that moves limbs was no longer inlined. With five such helpers named to the compiler, the servers' steps took 1% less in all than before.
On AVX2 they took 6% more, in a run in which only the new options were being profiled.

**We took it out again** ("Compile a node's code earlier, with less inlining", and its revert). In [drills on an EPYC](cpu-for-a-ballot.md#together) it halved the compiling, but late in each run the servers' other work cost 7% more,
and that included code which had not changed. The Xeon had shown no such loss. The peak meets warm servers, so the warm cost decides.

## The warning about the Vector API

The JVM prints it before any of our code runs, and no option stops it.

| option | verdict |
|---|---|
| Load the module later, or from the boot class path | It needs the JDK's internal classes. |
| Filter standard error for good | Messages would arrive out of order with standard output, and after the prompt. |
| Filter it until `main`, which takes the real one back with `dup2` | Chosen. The JVM's own errors at start still pass. |
