# Which of a host's votes are awake

## The problem

[A hosted vote sleeps](standing-service.md#sleep) by closing its nodes. Any request woke it for ten minutes, so a stranger could keep all votes awake, and votes that woke together starved each other ([B2601](bugs/B2601.md)).

An awake vote with three authorities and four replicas took 0.023 cores and 60 threads at each host while nobody voted, without compiling. A 15 s profile of ten such votes showed no one cause:

| share | of what |
|---|---|
| 26% | TLS and HTTP/2, for all that follows |
| 25% | The probes between authorities, their ticks and their trial orders |
| about 15% | Scrubs and other chores of the disk |
| the rest | The counter's polls, the board's probes and greetings, and ticks |

In a cold host that was waking twenty votes, compiling took 38%. Starting nodes and shaking hands took about 4%. So waking is cheap, and being awake is not.

## The options

| option | for | against |
|---|---|---|
| Slow each timer when nobody votes | Every node gains | The detector counts silence in ticks, and health rests on probes of the last 3 s. Each needs its own proof. Not built, and still worth doing |
| Pause an idle vote's timers | It is a process's pause, which every promise survives | A member's Cast after her review would wait for the nodes to find each other again. A stranger can keep all unpaused. Not built |
| A fixed number of places for all | A hard bound | Hosts that fill theirs with different votes wait for each other. A stranger keeps members out |
| **Places for all but members** | A stranger's cost is bounded, and members never wait behind one | Members in many votes at once are only paced |

## The rules

`Places` has them, and no thread or timer.

- **A member is known while her vote sleeps.** Her open is signed, and `MemberCheck` checks it against the roll. Her ballot proves nothing, since anyone can copy one from the log. So any request counts as a member's for 30 minutes after such an open, which is a session's life. Partners pass on the time of that open, and never renew it.
- **Others take turns,** in two lines: duties, and anyone. A line has a quarter of the places when none is free, and each host may always give one turn. A partner's turn is honoured at once, or it would be of no use.
- **All hosts wake in one order,** by the time at which the first of them needed the vote. If each went by its own order of hearing, they would start different votes, and none would have a quorum.
- **A vote holds its turn to wake until it is ready,** for 30 s at most, and takes it again if it falls back in that time.
- **How many wake at once is found out.** It starts at one, grows by one with each vote that is ready in 2 s, and otherwise halves.
- **The heap is shared by members.** A node sizes its sessions, its stock and its undecided ballots by its vote's part of all open votes' members.

## What was tried

Four cold hosts and the members shared three cores of a busy machine. All were killed, and one member then came to each vote. Each figure is of one run of `HostBenchmark`.

| design | 10 votes | 20 votes |
|---|---|---|
| All wake at once | 85 s, median wait 64 s | |
| Two at a time, each until ready or about 5 s have passed | 67 s, median 51 s | 198 s, median 174 s |
| As above in the rules | | 138 s, median 84 s |

The first row's hosts also touched their heaps at the start, which took about 6 s.

The second was a wrong guess. Votes became ready, but the next ones took the CPU, and ballots then went unordered for minutes. All connections share a few event loops, which get no more CPU than any of a thousand other threads.

Waking two at a time for each core was another. Ten hosts on 32 virtual cores, of which they got about 20, gave no result for 40 votes in 70 s. A count of cores says little of a process that is still compiling.
With the rules as they stand, and all 32 cores, 40 votes took 79 s. The votes woke one at a time, in about 2 s each, and the hosts used 18 cores. So `QUICK` may be too strict for ten organisations, which has not been tried.
It cannot be the whole cause: that run used about 1,400 core-seconds, which would take 44 s on all 32 cores.
The earlier design, in which all woke at once, gave no result for 40 votes in 60 s on the 20 cores. It was not run on the 32.
