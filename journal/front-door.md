# The front door

Members now wait before the TLS handshake, in one line, and a server admits only what it can finish. [The specification](../docs/spec/front-door.md) has the rules.
This page is about the server. The design has two more parts, and works only with them: the member connects once, near the end of the paper, and learns of load from signed *lights* on the site.
All three were built behind one switch. The old door and the switch were deleted once the page followed the new rules.

## The problem

Release 0.6.0 collapsed in a drill at Kestrel's own load: 128 server cores, up to 9,000 members a second, and sites that failed for some seconds each, never more than three at once.
Receipts fell from 8,700 a second to between 1,700 and 4,000, and stayed there until arrivals ended. 744,073 members waited at once, and the p99 was about 300 s. 3.06 million visits tried 54 million connections.

A smaller rig showed why. It had seven real servers, three cut off and four on one core each, 60 ms from each other and from the members. Its board was a stand-in that took 280 ms.
The host's speed drifted by up to 15%, and most figures are one run, so a gap under 10% means nothing.

| 0.6.0, offered this much of its capacity | 0.85 | 1.3 | 3 | 10 |
|---|---|---|---|---|
| Receipts a second | 982 | 1,074 | 872 | 713 |
| Handshakes for a receipt | 1.03 | 1.57 | 1.77 | 2.63 |
| SYN packets for a receipt | 1.03 | 17 | 34 | 58 |
| Members' event loops, µs for a receipt | 1,290 | 1,450 | 1,840 | 2,320 |
| Arithmetic, µs for a receipt | 2,020 | 1,830 | 2,230 | 2,720 |

The server could queue a member only after her handshake. So it paid for members whom it did not serve, and left the rest to the kernel, which dropped up to 46,000 packets a second in no order.
Of those who pressed Cast in one second, a tenth waited under 4.7 s and a tenth over 60 s. A member could not tell a busy server from a dead one, so she dialled again.

**A wrong guess, for four rounds, was that hedges caused this.** Members who never doubted a live server got 927 receipts a second against 955, with 1.8 handshakes for each in both.

## The prototype

On that rig, at three times capacity:

| | receipts a second | handshakes for each | SYNs for each | kernel's drops a second |
|---|---|---|---|---|
| 0.6.0 | 872 | 1.77 | 34 | 35,000 |
| Only connecting late | 580 | 3.31 | 42 | 29,000 |
| Only the line and seats | 815 | 1.70 | 22 | 17,000 |
| Those, and a member who keeps her place | 1,208 | 1.01 | 7.4 | 9,000 |
| And lights that keep nobody at home | 1,157 | 1.00 | 7.6 | 10,000 |
| All | 1,173 | 1.00 | 0.94 | 0 |

So the seats and the patient member give the rate, and keeping members at home gives the order. Seats alone fail since the old member leaves a silent line after 390 ms.
At 1.3 and 10 times capacity the prototype gave 1,140 and 1,249 a second, with p99 of 14 and 45 s, against over 53 and 68 s. Below capacity it used about 6% less CPU: 29 packets a visit for 40, and 1,650 sockets for 5,900.

When three of seven servers failed at once, leaving the rest 85 to 95% busy, the p99 of the worst 5 s was 2.4 s with 0.6.0, 2.2 s with one host name, and 1.7 to 1.8 s with a second name for members who have pressed Cast.

Chromium 156 and Firefox 153 both kept a hello that was held for 20 s, and gave up after 30 and 31 s. That fixes the longest wait in the line. Chromium finishes the handshake of a `fetch` that was aborted.

| tried or weighed | why not |
|---|---|
| She goes to whichever server calls her first | Built. Members herded: 2.8 to 3.7 dials each, and up to 25,000 drops a second |
| Event loops that rest for 4 ms | Built. 5 to 9% of the loops' time, which is near the noise |
| Signed appointments | Each needs a handshake, a fifth of a ballot's cost. At five times capacity they would take the whole server (estimated) |
| A CDN that ends TLS | One party could stop all authorities, and record every session for a coercer |
| An authority's own TLS proxy | The server's loops did 66% less, but the proxy pays that on the same cores, and before any seat is free |
| A fixed share of CPU for handshakes | 0.6.0 has it. It only bounds the waste |

## From the prototype to the product

`WaitingLineTest` plays these rules on a simulated machine. An option that has no figure here was argued, and not built.

### How many seats

The prototype had 300 for a core. 200 left the core 77 to 92% busy, and no constant suits both a cold process and a warm one.
By Little's law, seats divided by the rate is the time that a member spends in them. So a server has as many seats as it served members in a second, at its best recent rate.
While a member takes under a second, each second serves more than there were seats, and they grow. At capacity they stop.

- The best two of ten seconds, not the mean, so that a freeze of a few seconds does not leave the server with few seats just as the backlog arrives.
- **A fixed floor of 64 for a core failed.** In the drill below, each server managed 16 members a second, so the floor alone was 4 s of work. Steps took 2 to 5 s, and members opened again elsewhere: 1.97 connections a visit.
  Spare seats now follow the idle time of the arithmetic threads, and handshakes take a third of the seats at most. With both, and the line's pace taken over up to 8 s and not 2, it was 1.55. The three were not measured apart.
- Only members count, not handshakes. Otherwise a flood would grow the seats until handshakes took all the CPU.
- An open gives its seat back when it has enough masks, and a commit when its arithmetic is done. The wait for a late authority's mask, or for the peers' word against snapshots, costs no CPU. If it held a seat, a failing site would cut the rate.
- Rounds still take only 12 opens each. That keeps the second of waiting in front of the open, and not in front of commits or of other servers' masks.

### A side line

In the prototype only peers passed the line. A stalled board would then have shut out `quorate status`, the officer's commands and whatever gathers the lights, just when they are needed.
Anyone can also ask under the peers' name, since a key is proved only inside the handshake. So all who are not members at home share a second line with a few seats of its own.
A real peer gets its seat back as it proves its key. An open that comes that way joins the members' line, so the side line gains a cheat nothing.

Replicas hold no seats for posts. A post that waits costs a replica no CPU, and anyone could shut a replica's port with ballots that the board never answers.

### Telling a flood from an employer

Taking turns among addresses stops a flood. But in an honest overload, it gives an employer's one address one seat for each pass of the line, which is one member in several seconds. A cap on places for each address does the same.
What differs is what comes of the seats: an employer's bring authentic opens. So a source pays for seats with credit that its members earn, and all sources with credit share one order.

Posts earn nothing, since anybody can copy a ballot from the log. A code buys fewer seats than the opens that its holder may send anyway.

**The first rule, four credits for a code in 30 s, could collapse by itself.** In one run on a starved host, members on 250 shared addresses dialled 9.6 times each, and receipts stayed near 10 a second for 40 s. Servers reported no wait meanwhile.
The likely cause is a loop: their tries used up their sources' credit, a source with none does not count in the reported wait, and a member who is told of no wait tries again. A test shows the server's half of that.
A member now earns 32, and the reported wait includes an open's wait for a round. The load generator was short of CPU and files in that run too, and the run was not repeated on so starved a host.

Reading a flood's hellos, only to drop them, was costly too. Closing most of its sockets unread took members from 83 to 114 receipts a second.
At first only a seat cost credit, which left two holes ([B2200](bugs/B2200.md)).

### The deadline

A server cannot read a ticket before the handshake, so a ticket no longer orders the line. Nor can it know when a member at home began to wait.
So any wait at all in the last minute, counted as the caller joins, makes the server admit everyone in the grace period. An open that carries no ticket gets one with its masks, for the member who changes her answers after the deadline.

## Measurements of the product

All are on four cores, with AVX-512, of a busy virtual machine whose host took up to a fifth of them. Each row is one run, and one build's rate differed by up to a half between runs. So trust the connections and the order, and not small gaps in rates.

### Four servers on one core

`scripts/measure-door` runs four of seven authorities in one process on one core, with a stand-in board and round trips of 60 ms. Members read for 3 s and review for 1.5 s, on 250 addresses. The stock of prepared sessions is on.
After a warm-up of 40 s, the core serves about 200 a second, and is still compiling. The rate is the mean of the backlog's whole 5 s windows. The waits are of those who pressed Cast in one window, 10 s into the run.

| load | door | receipts a second | connections a member | p10, p50 and p99, s |
|---|---|---|---|---|
| 750 a second for 12 s | old | 132 | 7.84 | 10, 37, 65 |
| | new | 175 | 1.01 | 9, 17, 30 |
| The same for 15 s | new, two earlier builds | 205; 197 | 1.01; 1.08 | 7, 11, 17; 10, 17, 46 |
| 2,500 a second for 3 s | old | 147 | 7.54 | 13, 34, 60 |
| | new | 175 | 1.13 | 31, 36, 39 |
| | new, just after another backlog | 144 | **3.01** | 18, 41, 53 |
| 150 a second, and 3,000 hellos a second from 100 addresses | old | 98 | 4.96 | 1, 5, 47 |
| | new | 106; 114 | 1.48; 1.30 | 4, 7, 14; 5, 7, 11 |

With the old door, 34 and 18 members had no receipt 70 s after the bursts. With the new one all had. The flood got 21,431 handshakes from the old door, and under 2,700 from the new. Its rates are for the 25 s after its first 5.

**What is still missed.**

- No run kept 90% of its best rate in every 5 s. The core was never idle in a backlog, so the windows differ in what a ballot cost, and not in what was admitted. What the compiler and the host took was not separated.
- A burst of ten times capacity is inside before the lights can show it. That first wave is 30 s or more of work, which is past the longest wait in the line, so its last members dial again. In the run with 3.01, the generator also ran out of files.
- In a flood's first 10 s, members got 46 to 85 receipts a second of 150.

When all four servers were killed at 200 a second and started again cold, the first receipts of their new run came after 25 s. The rate then rose from 40 to about 100 a second, and all 6,026 members were served, with 3.8 connections each.
With no lights, each of them said hello first. That was an earlier build, and the old door was not run.

### A whole drill on two cores

This was `rig-3x` with four replicas, `server_cores` 2, and 600 a second for 20 s. Eleven JVMs then spend 20 ms on a ballot, so it tests cold and starved servers. A fifth of the members reload after each 20 s. Every promise held in each run, with 13,185 ballots.

| | 0.6.0 | a fixed floor of seats | spare seats by idle time |
|---|---|---|---|
| Receipts a second in the backlog: mean; best 20 s | 68; 92 | 115; 138 | 111; 138 |
| Connections a visit | 12.4 | 1.97 | 1.55 |
| Answered within twice strict order and 5 s | 60% | 90% | 88% |
| p99 | 174 s | 96 s | 96 s |
| Requests straight to replicas | 17,401 | 530 | 477 |

The load generators were short of CPU in 0.6.0's run. The drill was not run again after the changes to credit.

### After the switch

These are from `scripts/measure-door`, as above, on a host that was much busier. Each is one run. *Before* is commit 27bb2e47. *After* has [B2200](bugs/B2200.md)'s fix and [the crowd's size](lights.md#the-crowds-size), and also that day's changes to the member and the arithmetic.

| | before | after |
|---|---|---|
| 750 a second for 15 s: receipts a second from 10 to 55 s; connections a member; p99 of those who cast from 5 to 10 s | 201; 1.61; 54 s | 202; 1.60; 32 s |
| 150 a second and the flood, just after that burst: receipts in each 5 s of the flood | 90, 57, 118, 74, 180, 104 | 44, 132, 127, 132, 151, 135 |
| The same: connections a member | 2.14 | 2.15 |

So members keep over half of their rate once a flood is 5 s old. In the second run they were already waiting before it began, since the call was still crossing the time after the burst.

When all four servers were killed at 150 a second and started cold on their one core, receipts resumed after 20 s. They rose from 10 to 172 a second over 50 s, with two dips. All 5,944 members were served, with 3.1 connections each.

**Not explained.** One warm-up of the later build fell to 61 a second for 15 s at 150 offered, with 4.3 connections a member, and then recovered. Most were hellos. Two other warm-ups did not.
A post whose ack is late brings three hellos while no wait is proven, which may feed itself near capacity. This rig also has exactly `t` servers, so one late light takes all lights away.

### A flood, for the release

The target is that members keep half of their rate under hellos from 100 addresses, at ten times capacity. These runs had three cores of a busy Intel Xeon with AVX-512, at `dc14a1fe`.

```sh
HELLOS=4000 scripts/own-network scripts/measure-door 2 0,1 warm:45x130 flood:40x250 full:15x500
```

*Capacity* is the mean rate in the backlog of `full`, from the same servers just afterwards. Receipts are for the flood's 30 s. Every member had her receipt in each run.

| hellos a second | capacity | members a second | their receipts a second: mean; worst 5 s | p99 of the worst 5 s | connections a member |
|---|---|---|---|---|---|
| 3,000 | not measured | 150 | 149; 144 | 1.4 s | 1.06 |
| 3,000 | 350 | 150 | 148; 113 | 3.0 s | 1.23 |
| 3,000 | 350 | 250 | 233; 180 | 3.3 s | 1.26 |
| **4,000** | 278 | 250 | **216; 190** | 8.6 s | 1.27 |

**The target is met.** At 14 times capacity members kept 87% of their rate, and 76% in the worst 5 s. Each row is one run. The flood got 6,900 to 16,400 handshakes, for 90,000 or 120,000 hellos.

### `rig-3x` before the crowd's size

This was one run on 32 cores, whose host took about 1.4 cores, seemingly of the servers' three. So capacity was 184 a second, and the burst was five times that. A ballot took 15.6 ms of the servers' CPU.
The backlog's mean was 122 a second, and its lowest 5 s had 43. 73% were served in order, with 1.36 connections a visit.

A trace of each second showed the servers' arithmetic idle for about a tenth of the time, and their compilers at work throughout. So the rate followed the host and the compiler, and not the door.
Seats in use were often half as many again as there were, since a loan ends before a slow member's open comes. Commits then took 1 to 2 s.

### The rigs against 0.6.0

Both builds ran at once, on 16 cores each of one machine, with three cores for each one's servers. Each is one run, and every promise held. `rig-3x` closed at 150 s, and its host took over a core. `rig-10x` had its burst cut to 10 s, and closed at 140 s.
Three cores served only about 200 a second, so the bursts were four and twelve times the new build's capacity. Its arithmetic is also cheaper, and the two gains were not measured apart.

| | `rig-3x`: 0.6.0 | now | `rig-10x`: 0.6.0 | now |
|---|---|---|---|---|
| Ballots | 15,576 | 19,526 | 17,347 | 20,916 |
| Receipts a second: best 20 s; the backlog's mean; its lowest 5 s | 152; 111; 25 | 205; 137; 25 | 206; 131; 49 | 244; 166; 57 |
| Connections a visit | 12.5 | 1.28 | 12.6 | 1.42 |
| Answered within twice strict order and 5 s | 72% | 74% | 72% | 81% |
| p99, and that of strict order | 132 s; 102 s | 108 s; 94 s | 128 s; 105 s | 115 s; 103 s |
| Servers' CPU for a ballot | 15.4 ms | 14.6 ms | 13.7 ms | 11.8 ms |

**All three targets are missed here.** In both builds the rate doubles over two minutes, from about 100 a second, most likely as seven JVMs compile on three cores. The best 20 s are the last, and both the 90% and strict order are reckoned from them. The lowest 5 s come before the burst or at its start.
So this rig needs a much longer warm-up before it can judge a door. That was not run.

## In turn with 0.6.0

Release 0.6.0 (250c66c7) and the new build ran in turn, three times each and 0.6.0 first, on 32 virtual cores that ran nothing else. Each table's runs shared one machine, and each cell has them in order.
Both builds read the same workload. The new one also had `"real_share": 1`, so all voters were real in both. The builds differ in much more than the door, and the gains were not measured apart.

### Freezes in turn

This is `freezes-in-turn` on commit aa08694a, on an AMD EPYC of family 25 without AVX-512. Every promise held in each run, with 36,130 ballots at up to 780 a second.

| | 0.6.0 | aa08694a |
|---|---|---|
| CPU seconds that the host took | 91; 19; 1 | 32; 11; 3 |
| p99 of the worst 5 s, ms | 17,804; 9,421; 9,281 | 3,415; 1,101; 979 |
| Longest wait, s | 22.1; 12.3; 17.2 | 5.1; 2.3; 1.9 |
| Healthy p50, ms | 1,653; 257; 159 | 309; 167; 175 |
| Healthy p99, ms | 4,854; 948; 468 | 1,204; 509; 582 |
| Connections a visit | 3.07; 1.58; 1.53 | 1.30; 1.15; 1.14 |
| Most who waited at once | 6,465; 2,836; 2,681 | 1,055; 360; 314 |
| Receipts a second in a backlog's lowest 5 s | 348; 449; 493 | 738; no backlog; no backlog |
| Answered within twice strict order and 5 s | 72%; 98%; 98% | 100% in each |
| Hellos | 87,240; 48,895; 47,650 | 1,659; 3,197; 4,603 |
| Masks fetched through helpers | 17,334; 8,479; 7,869 | 25; 0; 0 |
| Slots that were not fresh | 7,646; 10,680; 11,979 | 13,297; 12,834; 12,694 |
| Warmed CPU a ballot: authorities, ms | 13.9; 13.9; 13.7 | 13.5; 12.2; 12.1 |
| The same: replicas | 8.9; 9.3; 9.3 | 10.8; 9.9; 9.8 |
| The same: lights | | 0.07; 0.06; 0.06 |
| Notes on generators that were short of CPU or memory | 10; 6; 5 | 5; 3; 5 |

**Only the third run met both targets,** a p99 under 1 s in every 5 s and no wait over 5 s. The first missed both.
The machine was over 90% busy for some seconds of every run, and for at least 17 s of 0.6.0's first. In both builds the worst 5 s rose with what the host took.
Replicas used more CPU than 0.6.0's in every run, and the cause was not sought.

### Freezes in turn, on a busy host

This is the same workload on commit 2360ace7, on the same kind of processor. Each run had a limit of 125 s. The new build's first reached it and gave no report, so it has no verdict.
Every promise held in the other five, with 36,130 ballots.

| | 0.6.0 | 2360ace7 |
|---|---|---|
| CPU seconds that the host took | 415; 709; 175 | 1,444; 301; 564 |
| p99 of the worst 5 s, ms | 23,266; 11,707; 10,386 | none; 11,091; 19,683 |
| Longest wait, s | 30.8; 16.0; 17.4 | none; 13.7; 24.3 |
| Healthy p50, ms | 1,688; 678; 796 | none; 1,015; 3,381 |
| Healthy p99, ms | 10,516; 1,809; 3,419 | none; 3,957; 9,412 |
| Connections a visit | 3.53; 1.89; 1.87 | none; 1.91; 2.39 |
| Most who waited at once | 7,759; 3,872; 3,744 | none; 3,807; 6,816 |
| Receipts a second in a backlog's lowest 5 s | 201; 442; 319 | none; 467; 360 |
| Answered within twice strict order and 5 s | 52%; 92%; 94% | none; 92%; 62% |
| Hellos | 105,298; 55,591; 53,149 | none; 6,320; 12,249 |
| Masks fetched through helpers | 12,146; 10,500; 10,793 | none; 3,381; 4,475 |
| Slots that were not fresh | 3,698; 8,743; 9,061 | none; 11,620; 10,927 |
| Warmed CPU a ballot: authorities, ms | 12.7; 12.8; 13.0 | none; 13.3; 11.4 |
| The same: replicas | 7.6; 8.8; 9.1 | none; 9.0; 8.0 |
| Notes on generators that were short of something | 9; 5; 5 | none; 4; 7 |

**The gain of the runs above did not show.** The host took 175 to 1,444 CPU seconds here, and 1 to 91 there. The new build's worst 5 s are ten times as long as aa08694a's median or more, while 0.6.0's changed little.
Either a machine this short of CPU loses the gain, or the code has lost it since aa08694a. These runs cannot tell which. A run on a quiet host would.

### A burst on three cores

This is `rig-3x` on commit 8b9550aa, on the same kind of processor. The close was moved from 180 s to 100 s, to shorten the runs. The arrivals, which end at 85 s, were unchanged. Every promise held in each run, and no generator was short of anything.
Three cores served far fewer than the 300 a second that the workload assumes. So the burst of 900 was 7 to 8 times 0.6.0's best rate, and 4 to 5 times the new build's.
The close then answered most members with a refusal. That caps the waits and flatters the share in order, so neither compares with a full run's.

| | 0.6.0 | 8b9550aa |
|---|---|---|
| CPU seconds that the host took | 72; 41; 29 | 13; 5; 1 |
| Ballots | 9,900; 9,065; 9,690 | 12,872; 13,071; 14,526 |
| Cast in time, and refused by the close | 21,905; 22,742; 22,115 | 18,940; 18,740; 17,285 |
| Receipts a second: best 20 s | 123; 115; 123 | 186; 176; 203 |
| The backlog's mean | 107; 95; 105 | 146; 156; 168 |
| Its lowest 5 s | 66; 51; 51 | 73; 74; 76 |
| The second at which those fell | 25; 11; 26 | 24; 27; 27 |
| Its lowest 5 s from 35 s on, in fixed windows | 92; 68; 82 | 125; 105; 133 |
| Most who waited at once | 23,920; 24,593; 23,954 | 22,909; 22,620; 21,787 |
| Connections a visit | 9.63; 9.86; 9.64 | 1.36; 1.30; 1.32 |
| Hellos | 290,196; 297,117; 291,079 | 2,139; 4,977; 2,989 |
| Opens | 15,431; 15,536; 15,534 | 41,463; 39,511; 39,933 |
| Answered within twice strict order and 5 s | 90.0%; 87.9%; 89.4% | 91.1%; 94.3%; 95.2% |
| p99 to any answer, s | 84; 86; 85 | 65; 66; 66 |
| That of strict order, s | 63; 63; 63 | 57; 58; 56 |
| p99 of the worst 5 s, s | 87; 90; 89 | 68; 67; 68 |
| Longest wait, s | 92; 92; 93 | 71; 71; 70 |
| p50 to a receipt, s | 16.0; 16.3; 15.7 | 28.6; 28.1; 26.3 |
| p99 to a receipt, s | 64; 66; 64 | 60; 61; 59 |
| From the close to the last answer for those who waited, s | 26; 27; 27 | 30; 29; 27 |
| Longest wait of one who cast after the close, s | 7.9; 9.5; 11.9 | 30.1; 29.1; 27.1 |
| Warmed CPU a ballot: authorities, ms | 19.5; 21.9; 20.8 | 17.9; 18.2; 14.4 |
| The same: replicas | 15.1; 16.7; 15.4 | 9.5; 9.8; 8.3 |
| The same: lights | | 0.33; 0.40; 0.24 |

**The targets for the rate and for connections are missed in every run, and that for order in two.** The lowest 5 s have 37 to 42% of the best rate, and fall at the burst's start. Later windows still dip to between 60 and 67%.
The host took more from each of 0.6.0's runs than from any of the new build's, so part of the gap in rates may be the host's.
Two figures are worse than 0.6.0's: the median wait of those who got a receipt, and the wait for a refusal after the close. Their causes were not traced.

### A healthy minute

This is `far-sites-short` with no fault and 600 members a second, on commit 363a31ff and the same kind of processor. Round trips are 60 ms, and one member in 20 is hasty. Every promise held in each run, and none had a backlog.

| | 0.6.0 | 363a31ff |
|---|---|---|
| CPU seconds that the host took | 29; 14; 1 | 10; 8; 4 |
| Ballots | 30,243; 30,257; 30,249 | 30,270; 30,259; 30,239 |
| p50, ms | 345; 338; 335 | 347; 345; 344 |
| p99, ms | 810; 759; 745 | 580; 579; 576 |
| The same: the hasty | 986; 881; 857 | 722; 728; 712 |
| The same: the others | 510; 405; 380 | 410; 410; 401 |
| p99 of the worst 5 s, ms | 1,023; 849; 805 | 633; 651; 676 |
| Longest wait, ms | 1,246; 1,132; 994 | 1,004; 892; 1,063 |
| Connections a visit | 1.06 in each | 1.07 in each |
| Warmed CPU a ballot: all servers, ms | 24.0; 23.2; 23.9 | 22.1; 20.5; 20.9 |
| The same: authorities | 12.0; 11.7; 12.2 | 11.6; 10.7; 10.9 |
| The same: replicas | 12.0; 11.6; 11.7 | 10.5; 9.8; 9.9 |
| The same: lights, which are counted apart | | 0.08; 0.08; 0.07 |
| Generators that were short of CPU, for 1 or 2 s | 3; 1; 3 | 0; 0; 4 |

By the medians, the servers use 87% of 0.6.0's CPU. The p99 fell because the hasty wait less. The p50 is 2 to 9 ms longer in each pair.

## The old door's fault tests

Each was played against the new door, or went with its mechanism. They found [B2201](bugs/B2201.md) and [B2202](bugs/B2202.md), and two rules that were weaker than before:

- A stalled board left one seat free at all times, so members trickled in as fast as masks came. One seat is now lent each 2 s, as the old gate did.
- An open on a standing connection kept a loan of 100 ms beside its own seat. That only limited a booth's rate, so it now gives the loan back.

| old test | now |
|---|---|
| `GateTest`: order, and those who have pressed Cast | `WaitingLineTest`; `FrontDoorTest.opensGoInTheOrderOfTheirComing...`. Tickets no longer order anyone |
| `GateTest`: missing masks, a stalled board, overtaken posts | `LineTest`'s two stopped lines, with the old limits of 96 opens and 128 posts; `WaitingLineTest.requestsStopTheLine...`; `AwaitedPostsTest` |
| `GateTest`: slow steps narrow the gate (B751) | `WaitingLineTest.theSeatsFollowAMachine...` |
| `GateTest`, `LineTest`: a full line sends her away | `DoorTest.whileMembersFillTheLine...`: nobody is refused |
| `GateTest`: the deadline; the quote | `LineTest` and `DoorHoursTest`; `WaitingLineTest`'s flood |
| `TurnstileTest`, `HandshakeQueueTest`, `CpuShareTest` | `DoorTest.handshakesNeverOutnumberTheSeatsGiven...` |
| `LineProofTest`, `WaitingStatementsTest`, `HomeTest.aFalseProofOfTheLine...` | `LightViewTest` and `LightFileTest`: forged, stale and repeated lights |
| `PaceTest`, `GreeterTest`; a greeting that asks for a rest; a reader's repeated hello; a member who is sent away | Gone with their mechanisms |
| `LineTest`: three tests of order by ticket; one who leaves costs no mask | `FrontDoorTest.opensGoInTheOrderOfTheirComing...`. A credential no longer has just one place: its rate and its source's credit bound it |
| `LineTest`: an open out of hours is held; the close reaches all who wait | It gets 425 or 410; `FrontDoorTest.theCloseIsProven...` |
| `HomeTest.aHeldMemberIsToldWhy...` | `MemberTest.sheIsToldThatSheIsEarlyByFour...` |
| `SocketsTest`: a line shows in health | The line is made by masks that do not come, and not by the hours |
| `StormTest` | She waits for a seat, and not for a turn. Nobody is shed before 30 s, where it was 3 |
| `ConnectionLifeTest`: a paused server skips old hellos | It skips those whose senders have left, with the same limit of 50. An old hello whose sender waits is now served |
| `BoothTest`: a greeting names a paused authority | Lights name it, with the same limit. Without lights, a seventh of members now try it first |
| `TicketTest` | Four authorities' word may come on opens. The deadline passes once she has the honest ticket, and not once it is sent |
| `TerminalTest`: a board that has moved; a liar who says "early" | Its servers now ack that they reach no replica, as real ones would; the lie is a 425 |
