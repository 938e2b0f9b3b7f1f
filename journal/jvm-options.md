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
| No `AlwaysPreTouch` | It was recommended. But it touches gigabytes before a restarted node listens, and nodes that share a laptop would each take their whole heap. Not measured. |
| Tenuring after two collections; compact headers | A session lives for minutes, and would be copied at every collection. Chosen by reasoning, and not measured apart. |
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

## The warning about the Vector API

The JVM prints it before any of our code runs, and no option stops it.

| option | verdict |
|---|---|
| Load the module later, or from the boot class path | It needs the JDK's internal classes. |
| Filter standard error for good | Messages would arrive out of order with standard output, and after the prompt. |
| Filter it until `main`, which takes the real one back with `dup2` | Chosen. The JVM's own errors at start still pass. |
