# The line

## The problem

Release 0.3.0 served 9,000 members a second from home while nothing failed. In two evenings with one fault at a time, hundreds of thousands still had no
answer minutes after the close, while the servers spent all their CPU on handshakes. One member's path had about a hundred queues, time-outs, hedges and
health rules. Each had been added to mend a fault that another caused. [The overload rig](overload-rig.md) shows the same collapse on one machine.

We replaced them with three rules: her cost is bounded, a server holds her, and load is never taken for failure. The decisions are now classes with no
clock, thread or socket, which [a simulator](crowd-in-virtual-time.md) runs and [the page copies](the-twin.md). When they were first in place the client, with the
sealer's posting, had gone from 4,127 lines to 3,649, and the sealer from 1,954 to 2,901. So it is fewer rules, but not less code, which we had hoped for.

## Choices in the first build

| question | chosen | why, and what else we considered |
|---|---|---|
| How to measure silence | Against how far the authorities that a ballot needs have got, and the sealer itself | A time on the clock takes a busy or paused sealer's own delay for its peers'. |
| What keeps a slow server's frames from piling up | A fixed share of each round for each peer, and a small one for its own line | Strict priority for frames lets one flooding authority stop every honest line. |
| Notes that were written before their authors found a peer silent | The sealer orders her masks again, once | Otherwise every member of that second makes three more connections. Signed reports apart from the notes could be replayed. |
| Reports and answers without a mask | One count of witnesses for both | Either way one of `t` is honest, and she asks fewer helpers. |
| Which requests get beats | All of them | A commit with no beat cannot be told from a dead sealer. She believes quotes only for opens and posts. |
| The look-up on arrival | Inside the hello's answer, for 250 ms at most | A request of its own costs packets, and a greeting sent as a beat would be hidden by a proxy. |
| The hours | A bound on the tickets that the gate lets in | Early and late members are then held like any other, and need no rules for retrying. |
| Booths | The same way as at home | One client. It costs a booth the wrapping: 0.7 ms for her on AVX2, and 0.3 to 0.5 for the servers. |

## Who sheds

The design said to accept every connection and close the excess before any cryptography, so that the kernel's queue never fills. That was wrong. Accepting and
closing costs about 0.1 ms against 0.5 for a served hello, and she tries four times in her first second.

We built both, and ran them in turn on an idle machine: 7 authorities and 4 replicas on 8 cores, offered 800 a second and then 4,000 for 20 s. Compilers took
a quarter of those cores and the generators were saturated, so only the comparison means anything.

| | receipts a second in the burst | 15 s after it |
|---|---|---|
| Accept all and close the excess (f9b8851) | 52, 126, 67 | 29, 23, 9 |
| Accept only as fast as handshakes are paid for (4aced74) | 106, 225, 143 | 55, 120, 101 |

The simulator agreed: 33% of capacity against 77% at three times capacity, and nothing against 75% at ten. The price is that a peer's new link and an
operator's `status` wait in the same lottery, so both now dial many times side by side.

## What real machines showed

All were virtual machines of 4 cores. [Performance](../docs/performance.md) has the last runs.

| run | what happened | what we changed |
|---|---|---|
| A third of the evening, with 10 replicas and 6 counters on 16 cores | The board could not keep up. The gates shut, the logs said why, the backlog drained, and the close was answered. | Nothing. A board's cost does not shrink with its load. |
| The evening at full size (b300b8c) | Nobody was lost, and there was no storm. The healthy wait was 150 / 404 ms, and the p99 5.5 s while an authority was dead. Generators were short of CPU, and paused for full collections. | The board's beat went from 48 ms to 24. Generators got a node's heap. |
| 3,600 a second on 7 authority cores that can serve 1,650 | Nobody was lost. But 90,877 slots went on standby. The quicker servers' lines came and went, so they judged the slower ones by the short limit. | The long limit lingers for 30 s after a line. |
| 11,000 a second on those cores, and a close with 202,474 waiting | One member had no answer two minutes later. A try that fails cost her 50 s, so she had only two or three. | Her longest gap went to 35 s. |
| The evening again, with the shorter beat (0b083e8) | Nobody was lost. The healthy wait was 142 / 483 ms, and the p99 9.1 s while an authority was dead. So the beat was not the cause of the miss, or the busy generators hide its gain. | Nothing. We have no profile of the dead authority's window. |
| 21 random schedules from home (4a4f20a) | Seed 8101 left one member with no answer two minutes after the close. Two authorities stay paused in it. We guessed that a new shuffle had sent her to the same two twice running. | Each round repeats the last one's order. |
| The same (24b7b01) | Seed 8101 again left one of 8,246 waiting. At 35 s she is sure of only three tries in two minutes, and three nodes may be silent. | Her longest gap is 29 s, which gives four tries. At 28 s she made 31 connections in ten minutes, where a test allows 30. |
| The same (26d671d) | All 21 kept every promise. The last answer in 8101 came after 101 s. | Nothing. |

The CPU comparison ran at 4a4f20a against 8461f0c, which is 0.3.0's casting with the new instruments. `faults-in-turn` ran at b300b8c.
The bursts' first runs had a longest gap of 35 s, and their second runs were at 26d671d. With 0.3.0's casting `burst-small` lost nobody either, and gave 796 to 1,599 receipts a second, but put 122,268 slots on standby.

## Bursts again

Real bursts had given 22 to 43% of the best rate, where the simulator gave 80%. We expected a storm of dead connections. A profile of 11 servers on three cores showed something else: the
optimising compiler took 23% of an authority's CPU in the burst, other work took a third of those cores, and members' loops had about their usual share. So a rig with less than a core for each JVM mostly
measures compiling, and its best 20 s are the ones after that has ended. The burst workloads now warm each server at about half its capacity first.

| tried in the simulator, at three times capacity | receipts in the burst | in fair time | p99, s |
|---|---|---|---|
| A kernel queue of 512, 128 or 32 | 80, 81, 81% | 79, 78, 78% | 87, 95, 96 |
| A sixth, three tenths or half of the CPU for handshakes, with the purse | 81, 74, 74% | 79, 78, 78% | 97, 116, 115 |

We had hoped that greeting everyone would put a burst in order, since a handshake is work that she needs anyway. But the sockets run out first, and each member who is sent away costs another. Neither was changed.

## Wrong guesses

- That a quarter of the CPU for handshakes would protect the rest. What it shed cost more than what it served.
- That a member who was shed should soon ask a replica whether voting had closed. In a storm that moved the storm to the board. She now asks after a whole round of authorities, and replicas give strangers a sixth of their CPU.
- That a fixed patience was enough. Members who had waited a minute left a sealer over 300 ms. Her patience now grows with her wait.
- That one connection in place of two, and fuller batches, would save much CPU. The transport's cost is spread over the kernel, TLS and HTTP/2, and no method has 1% of it.
- That a longer beat on the board was nearly free. It was measured on a machine too busy to show the wait.

## What is left

- A member with no ticket gets in by lottery, so a burst is not served in order, and its last sleepers return after the servers have gone idle.
- A starved server that falls 600 ms behind before its peers have any line is still taken for silent.

[Sealing at review](sealing-at-review.md) and [her budget](her-budget.md) came after the runs above. They deal with the dead authority, slow sealers and the longest gap.
