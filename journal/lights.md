# Lights

## The problem

To a member, a busy server and a dead one are both silent. So she dialled again, and each dial cost a handshake. [The front door](front-door.md) has the collapse that followed.
She needs to learn of load without asking the servers. So each server signs a *light*, and the site serves them all. [The specification](../docs/spec/lights.md) has the rules.

A prototype with unsigned lights, read 1 s late by members of equal servers, showed what they are for. Seats and a member who keeps her place gave the rate. Calling members from home gave the order: at three times capacity, the kernel's drops went from 10,000 a second to none.

| rejected before this work | why |
|---|---|
| Going to whichever server calls her first | Built. Members herded and changed lines, with 2.8 to 3.7 dials each. A liar would also draw everyone |
| A signed appointment for each member | Each costs a handshake, so at five times capacity they would take the whole server, by estimate |

## The format

| question | choice | why |
|---|---|---|
| How an idle server's old light holds nobody | `behind` is 0, which calls everyone | The prototype let the call run 2 s ahead of the clock. With lights 5 s late, that holds every member for 3 s on an idle evening |
| Whose clock says that a light is fresh | The lights' own proven time, kept running by her clock | Her wall clock is often wrong. A file that stands still ages all the same. A replayed run of files does not, and that is a stated limit |
| What a missing light means | Nothing | The site could otherwise send her to liars by hiding the honest. Our first rule held a dark authority's members until four lights called them, so three liars and the site could hold them for ever. Now four must hold her |
| 420 servers | 15 files of 2.8 KB | One file would have 43 KB. A first idea was a count of parts in the first file, but a hasty member would then always use the first part's servers. So the definition fixes the count |
| A liar who adds 100 servers | 16 lights of an authority in a file at most | Three liars could otherwise make every read ten times as large |
| Added servers | The file names the site's notices | A member who connects once would otherwise never hear of them |
| Which of an authority's servers | Her own, unless its wait is long beside a sibling's | With "the shorter of two" and two servers, all who read one file would go to the same one. That was reasoned, not run |

## Gathering

The gatherer has no key, so whatever lets it past the line would let a crowd past too. It uses the small side entrance that commands use, and keeps its connection. Its request takes no seat, and waits for the next light.
Polling ten times a second would cost five times the requests, and add 50 ms on average.

A light names an authority as soon as notes do, at 250 ms behind, and not at the 1 s of silence. A change of names is signed at once.
These are from one drill on three cores, with round trips of 60 ms and 4 members a second. A script read the site's file every 10 ms.

| three of seven authorities are | all three are out in the site's file after |
|---|---|
| killed | 0.41 s |
| cut off | 0.59 s |
| paused | 0.67 s |

A cache adds up to 1 s to that, and so does her own gap between reads. So the recipe for nginx has no cache: each host runs its own gatherer.
In that drill the gatherer took 4% of a core for seven servers, without the optimising compiler. It has not been run against hundreds of servers.

## Calling

The line is an integrator behind a delay. With the prototype's law, `speed = 2^((3 s - line) / 1.5 s)`, the loop's gain is 0.46 a second, so it must swing once the delay passes 3.4 s.
A model of one server as a fluid agreed. It gave these longest lines after the first wave, in seconds, with lights 5 s late:

| level, and the line that halves the speed | at 1.3 times capacity | at 3 | at 10 | |
|---|---|---|---|---|
| 3 s, 1.5 s | 21 | 25 | 45 | |
| 4 s, 2 s | 12 | 15 | 20 | |
| 6 s, 3 s | 5 | 14 | 20 | but it settles at 16 s for ten times capacity, and browsers give up at 30 |
| An integral term | 6 | 7 | 7 | but the server idled for up to 35 s after a crowd had ended |
| A limit on how fast the speed may grow | 16 | 23 | 21 | and it idled too |

We took 5 s and 2.5 s. No law helped when the call crosses a lull at full speed and meets a second burst: that overfills the line once.

`CalledCrowd` then ran the real `Calling` and `LightView`, for seven servers and each member. Cells are the servers' use in the worst 5 s of the backlog, and the longest line after the first wave. Each is one run of seed 1.

| lights are late by | 0.1 to 1.1 s | 2 to 3 s | 4.5 to 5 s |
|---|---|---|---|
| 1.3 times capacity | 1.00; 8 s | 1.00; 10 s | 0.90; 22 s |
| 3 times | 1.00; 12 s | 1.00; 13 s | 1.00; 18 s |
| 10 times | 1.00; 18 s | 1.00; 19 s | 0.70; 30 s, and 1.2 dials each |
| 3 times, authorities up to twice as quick as each other | 0.49; 13 s | 0.52; 14 s | 0.50; 18 s |
| The same for three servers within each authority | 1.00; 13 s | 0.89; 30 s | 0.78; 30 s, and 1.7 dials each |
| 2 times, with three authorities down | 0.99; 13 s | 1.00; 13 s | 1.00; 17 s |
| 3 times, and servers restart in turn | 0.98; 19 s | 0.92; 24 s | 0.87; 30 s |

So the loop is steady with lights up to 3 s late, except for the choice among siblings. At 5 s it still swings in the largest crowds.

### The crowd's size

That law needs a longer line to hold back a larger crowd: 9 s at three times capacity, and 13 s at ten. In `rig-3x` on a starved host, which made it six times, lines were 6 to 30 s long, and a visit took 1.36 connections.
Whoever reloads in the line connects again, and a hello is closed at 30 s. So a long line costs handshakes just when CPU is short.

The integral term had failed because it forgot slowly. A server can instead infer the crowd's size, as the work that has come over the time that it has called. It forgets that within seconds once its line is short.
These are from `CalledCrowd`, with seed 1 and lights up to 1.1 s late. Cells are the mean wait in the line; the longest line after the first wave. Servers were fully used in both.

| times capacity | 1.3 | 3 | 10 | 3, with restarts in turn |
|---|---|---|---|---|
| By the line alone | 5.2 s; 8 s | 7.9 s; 12 s | 11.8 s; 18 s | 8.5 s; 20 s, and 1.08 dials |
| And by the crowd's size | 4.1 s; 6 s | 4.7 s; 6 s | 6.5 s; 11 s | 5.3 s; 15 s, and 1.05 dials |

We tried fifteen settings. All shortened the line about as much, and most left servers idle for over a tenth of some 5 s. Our first choice forgot only once the line was gone. It passed `CallingTest`, and failed three cases after a change to the members' rules.
This one has a level of 4.5 s, an octave of 3.5 s, a lag of 3 s and a memory of 12 s. It was chosen on the seeds that `CallingTest` uses, and its neighbours dip to between 0.78 and 0.88 in some case. So expect such dips with other seeds. Mean use stays at 98% or more with equal servers. The tables above and below are of the first law.

### When she leaves a slow authority

| she passes on to the next that calls her | share of three liars who call everyone; fair is 0.43 | unequal authorities: use in the worst 5 s; in the mean | line at 3 times, 5 s late |
|---|---|---|---|
| Never, until its wait is twice the proven one | not measured | 0.41 | 16 s |
| As soon as four call her | 0.69 | 1.00; 1.00 | 30 s |
| Up to 4 s later, by her own draw | 0.45, and 0.68 with late lights | 0.65; 0.94 | 19 s |
| **Once she has waited up to twice as long, by her own draw** | 0.44, and 0.47 with late lights | 0.49; 0.92 | 18 s |

We built the second first, and it has the best rate. But small differences between honest servers then move whole seconds of the backlog, and liars take most of what moves. Receipt-freeness rests on her sealer being random, so we pay 8% of a backlog's rate where whole authorities are unequal.
That loss falls at the backlog's end, when three quick authorities are idle. Nobody can tell them from three liars. The first row also lets a liar hold its members for 8 s by a slow clock.

### Restarts and outages

A server that restarts into a backlog has no line, so its call would race to the present, and bring a seventh of all who wait. One that is cut off does the same. So an idle server gains no lead on its peers.
The first form of that rule would have kept a small election's members at home for 20 minutes after an hour's outage, since the call moves at four times the clock at most. So idleness now doubles the speed every 2.5 s, and an idle peer holds nobody back.

## Short freezes

Freezes of two seconds that visit every site cost members 12 s, once an escrow slot needed [four witnesses](witnesses-for-escrow.md). We first suspected that crowded servers name a late authority after 1 s, while other sealers give up after 0.5 s. That is real, but it was not the main cause.

Seven relays in virtual time showed it. A server that wakes has old frames, took their age for load, and allowed everyone 4 s. That fades in 16 s, so after four freezes there were too few witnesses. The same allowance made sealers wait out each freeze, which is the 3 s that the drill showed even before witnesses.

| of 33,000 deliveries | without witnesses | the slowest |
|---|---|---|
| Before | 4,400 to 5,200 | 3.9 to 5.2 s |
| A server's own absence is no load, links keep room for probes, lost frames are written off sooner, and a crowd excuses no silent authority | 843 in seed 1 | 0.6 s |
| And a frame that was written off no longer fails its link when it times out | 24 to 43 | 0.74 s |
| And after its absence, a sealer doubts its own view until each authority has answered | 0 | 0.58 s |

Our first cure stopped the clock of debts for the absence and 250 ms more. That broke a test in which three links return 2 s after the rest, and an honest server would then witness against honest ones. So the excuse is now for each authority, and ends when it catches up or four others name it.
We also tried writing a frame off as soon as a later probe was answered. That ordered slow masks again.

The rule for escrow is unchanged: four witnesses, of whom one is honest. An honest server in a crowd now names an authority that has answered nothing for 250 ms, as it always did outside one.
`quorate crowd unequal --small` and `one-core-no-stalls` still leave no slot in escrow. In `one-core`, whose servers stall for seconds, there were 7,097 for 5,038.

Real processes ran only on three cores, at 6 members a second, with the freezes on the authorities alone. They were short of CPU before any fault, so the waits say little. One run each:

| | fetches | longest wait |
|---|---|---|
| Before, old door | 101 | 11.8 s |
| After, old door, on a busier host | 73 | 6.6 s, and 6.4 s before the first freeze |
| After, new door | 3 | 3.1 s, and 2.9 s before the first freeze |
