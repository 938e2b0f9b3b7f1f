# Picking among an organisation's processes

## The problem

Any server of an authority will do for a member, and any worker of a replica for a command or an origin. Each caller had its own way to move on from one that did not answer, and four of them could starve one that ran ([B950](bugs/B950.md), [B951](bugs/B951.md), [B952](bugs/B952.md), [B953](bugs/B953.md)).
An organisation may list 255 processes, and a worker that was added cannot be taken off the list.

## The options

| option | why not |
|---|---|
| Another first process at each organisation | It helps only on average: the four authorities that are left may all give her a dead one |
| The next process after each short wait | The time grows with the processes that are switched off. Eight cost a command more than its 3 s |
| All the others at once, after one wait | A first choice that is only a little late costs a handshake at every sibling |
| For a member, a sibling at once after a refusal | All of a dead server's members would go to one other server |
| **Waves that double** | Chosen. Eight steps reach all, and at most twice as many are asked as had to be |

The first four were weighed by reasoning, and not built. [The transport](../docs/spec/transport.md#picking-a-process) lists each caller's step.
Callers that repeat a request for ever, and go to another worker each time, were left as they were: `ProbeWatch`, `BoardClocks`, `DeadlineSigner` and `Opener`.

## What a member pays

She cannot tell a silent server from a crowded one, so her open calls are limited. With a limit of 8 everywhere, a look-up among 83 silent workers of 90 took over 20 s. The crowd waits only for sessions, so she may have 32 open once she posts.

The simulated crowd was offered ten times its servers' capacity for 5 s, once each:

| servers of an authority | 3 | 8 |
|---|---|---|
| Percent of capacity in the backlog, before and after | 87, 86 | 81, 75 |
| Handshakes for a ballot | 1.47, 1.51 | 1.43, 1.73 |
| Dials that the kernel drops, for a ballot | 12, 32 | 11, 78 |
| Longest wait, s | 56, 57 | 60, 67 |

## Whole elections on three cores

At `4c8fc037`, `workloads/greedy-liars.json` kept every promise, with 1,193 ballots. Its 17 nodes were short of CPU, and the longest wait was 93 s.

A tester's election that loses as many processes as the promises allow did not pass there. It ran so slowly that voting had closed before its last fault, and `status` once got no answer from four counters. Its script also cut the envelope codes short, so no paper was counted.
The checker found no fault in its 754 ballots' receipts or counts. In a second run the set-up outlasted the deadline. So that case is still unchecked.
