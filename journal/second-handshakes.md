# Second handshakes, and the seconds in which sites fail

[The specification](../docs/spec/member.md) has the member's rules, and [the lights](../docs/spec/lights.md#what-a-member-concludes) what she concludes.

## The problem

[Run E](earlier-runs-at-the-peak.md) made 1.55 handshakes a visit, where the target is 1.1. With three sites down its servers were the bound, so each spare handshake cost receipts.
These are the servers that a member tried after Cast, from every 20th attempt.

| seconds of run E | what happened | tries | why more than one |
|---|---|---|---|
| 60 to 115 | Calm | 1.02 to 1.07 | One or two members in 100 missed an ack, and greeted three others |
| 135 to 200 | Two generators of 40 fell behind, and one site was down for 25 s | 1.2 to 1.8 | Up to one member in 20 made eight tries or more. We take those for the two generators' |
| 200 to 205 | Three sites fail | 2.9 | The dead sealers' members greeted three others, and a pause of the board made others post twice |
| 215 to 230 | They are down, and return | 3.4 to 3.7 | Most members tried three or four authorities |

The drill's own plan adds about 0.06: repeats go to a replica, and one member in 32 compares heads. Of the 540,000 hellos, 197,000 were said on arrival in the first minute, while the lights were quiet. About 330,000 were never answered, as when another server has answered first.

## Hellos on arrival

On 221 cores a visit made 1.72 connections, and members said 1.76 million hellos ([B2820](bugs/B2820.md)).
A hello on arrival tells her at once whether her code has voted. It also spares a hasty member two round trips, and costs no handshake, as long as the server keeps her connection. A server keeps readers in a quarter of its files, and 430 a second who read for 25 s need twice that.

The simulator showed it with seven servers of four cores at a fifth of their capacity, and sockets for about half of the readers. Cells are of seeds 1 and 2.

| quiet means | handshakes a ballot, calm | with three sites paused | the hasty's worst p99 when calm, ms | everyone's, as the three fail |
|---|---|---|---|---|
| Under a third of the cores | 1.79; 1.79 | 1.79; 1.78 | 751; 730 | 1,006; 1,012 |
| **And at most 30 callers a second** | 1.00; 1.00 | 1.14; 1.14 | 799; 769 | 1,013; 1,008 |

So the hellos cost handshakes, but did not set the p99 of a failure. Real machines have not run the change.
A member who greets calls twice, so seven servers stay quiet up to about 100 members a second. At that rate each can keep every reader's connection for five minutes. Up to twice that rate the lights take turns, and some members greet.

| weighed, not built | why |
|---|---|
| A smaller share of the cores, as when a half became a third | Any share is passed by an authority that leaves more slack |
| Hellos only if the roll is small | A large election would lose the early look-up for all of its calm days |
| Counting sessions, and not callers | A crowd's hellos come a whole reading before its sessions |
| One flag for both of its uses | Peers took *quiet* to mean that a server holds nobody back. With the stricter flag, the call after an outage would move at four times the clock at most. So peers now read a header, `idle` |

## The herd

The simulator's servers were equal, and it gave 1.12 handshakes in such an overload. With speeds that differ by up to 40% and drift, and pauses of tens of ms, it gave 1.67.
Its lights then showed lines of 0 and 30 s side by side, which changed places every few seconds. [B2520](bugs/B2520.md) has the cause.

The table is of `quorate crowd --small tight-uneven` at three loads, seed 1, one run each. Cells are handshakes a ballot; the p99 of the worst 5 s. The four sites that are left can serve about 0.6.

| load, as a share of seven sites' capacity | 0.52 | 0.58 | 0.70 |
|---|---|---|---|
| Before | 1.44; 1.7 s | 1.67; 14.3 s | 1.55; 18.6 s |
| Only: she compares with one random sibling | 1.38; 1.7 s | 1.45; 5.6 s | 1.31; 18.7 s |
| Only: every gone authority counts as longest | 1.16; 2.0 s | 1.19; 5.6 s | 1.22; 20.8 s |
| Both, and [a server that is back calls at once](bugs/B2521.md) | 1.16; 4.3 s | 1.19; 7.0 s | 1.17; 13.7 s |
| **The same, but half of the gone count** | **1.18; 1.7 s** | **1.18; 1.9 s** | **1.18; 9.1 s** |
| All of the gone count for her patience, and none for passing over an authority | 1.17; 2.6 s | 1.20; 2.8 s | 1.18; 14.4 s |
| All for her patience, and one of three for passing over | 1.16; 2.3 s | 1.18; 2.1 s | 1.17; 9.4 s |

If all of the gone count, the proven wait of four is the longest, and nobody leaves a slow authority. Half keeps it the median of those that are left, so one figure serves both uses. The returning server's gain was not measured by itself.

**On 128 cores,** a later run of the same workload had these three changes. With three sites down its members made 1.0 to 1.1 tries, and the whole run 1.34 handshakes a visit. Its board was then the bound, and its generators kept up, so the runs differ in more than this.
In its calm minute 1 to 7% of members still missed an ack and greeted three others. That is now the largest source of spare handshakes.

**An earlier wrong guess.** [The lights](lights.md#the-format) rejected "the shorter of two" because two servers would herd. Comparing with the shortest is the same for two, and worse for more.

## A sealer that dies while it holds her post

With round trips of 60 ms, a member whose sealer is dead at Cast needs 160 ms to miss its ack, 180 to greet another, and 60 to post. So **her floor is 400 ms and the board's time.** The p99 of those 5 s is about the 90th percentile of such members. It is under 1 s only if nine receipts in ten take under 600 ms.

Members whose posts were in hand were slower. They waited 1.25 times the slowest recent receipt, and a third then picked another dead site. They are about 4% of those 5 s, so they set the p99.

**A server now acks a post again every 250 ms, five times at most.** One that misses an ack is silent, and she greets three others.
These are from the scenario above at a load of 0.34, with a board of 300 ms and a tail. A missed ack was then noticed 60 ms sooner than in the product.

| | one ack | repeated acks |
|---|---|---|
| Of about 300 who cast in the last 600 ms before the failure, waited over 1 s | 57 | 6 |
| p99 of the worst 5 s, ms | 1,228 | 1,090 |
| Handshakes a ballot, over 28 s of arrivals | 1.17 | 1.18 |
| CPU a ballot, ms | 4.02 | 4.05 |

What is left over 1 s is the board's own tail. The gain grows with the board's slowest receipt, which was twice as long in run E. It costs one or two small packets a ballot.

| weighed, not built | why |
|---|---|
| Greeting three others whenever a receipt is late | The board pauses just as sites fail, so every member would |
| Posting to three others, with no greeting | It saves 60 ms, and gives the board and the servers three copies |
| Connecting to another server during her review, once the lights show her sealer out | It saves 120 ms for members who are not the slowest |

## Ballots that waited for seats

Two seconds after sites fail, their members' sessions are opened again at the rest, and take every seat. A member who already has a ballot needs only a handshake, but waited for a seat too. On separate machines those who cast in the first 4 s spent 1.3 s in a line, on average.

These are of the scenario above with two servers at each site and a load of 0.55. Cells are the p99 of the 5 s in which three sites fail, in ms.

| a handshake under the name for Cast | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| Gets every second seat, as before | 1,863 | 1,499 | 2,090 |
| Gets three seats in four | 1,230 | | |
| Always goes first | 1,124 | | |
| Never waits, which is the bound | 1,084 | | |
| Needs no seat, up to a rate, the oldest first | 1,063 | | |
| **The same, but only as it comes** | **1,267** | **1,037** | **1,450** |

Anyone may use that name, so the second to fourth rows would let cheats take others' sessions. In the last two an open on such a connection still waits its turn. With the oldest first it would lose its place in doing so, and everyone in a hasty crowd would wait twice.
At first such an open was acked as it joined the line. Hasty members then stayed at a slow server, and `LingeringTest` failed. It is now acked with its seat. The figures here are from before that.
In bursts of 1.2, 3 and 10 times capacity the backlog's mean rate did not change, and its worst 5 s fell by two points at most.

## No line forms for want of seats

On 221 cores, the slowest 1% of the 5 s in which three sites failed waited 560 ms at home and 568 in a line, though servers had CPU to spare. **Our guess was too few seats. The simulator does not bear that out.**
With three sites paused at 20 to 40% of capacity, its p99 was 1.00 to 1.03 s whatever the load. With few hasty members and a stall of the board for 700 ms it was 1,120 ms, and with no limit on seats 1,128. In `tight-uneven`, whose slowest servers are full, no limit made it 2,225 ms against 1,329.

Of 14 members traced in the run with the stall, none waited for a seat at a live server, or at home. Most had lost their sealer: 164 ms for its ack, 190 to greet another, and the rest at the board.
A drill counts all of a new connection's first request as *a line*, and all time with no request out as *home*. So both include the generator's own delay, and three generators were behind in that run. That is our guess for the rest, and it is not measured.

## On real processes

These are of commit 2facb65b on 32 virtual cores that ran nothing else. That build has other changes too, and no older build ran beside it. Every promise held.

| | p99 of the worst 5 s | longest wait | handshakes a visit |
|---|---|---|---|
| `freezes-in-turn`, two runs | 878 ms; 697 ms | 1.7 s; 1.1 s | 1.14 in both |
| `far-sites-short`, one run | 1,172 ms, and 1,048 without the hasty | 1.4 s | 1.21 |

In `far-sites-short` most of the slowest were hasty. They spent about 320 ms on a silent sealer, 195 on a new connection, 420 on the session and 330 at the board.

## The dip at a burst's start

In the simulator, a burst of ten times capacity gives about 80% of capacity for its first 10 s, and then 90 to 99%. A member who casts as she comes allows a new connection 280 ms, and the lights need 2 s to show a line.
So the first wave makes two tries each, and Chromium finishes both handshakes. Allowing more would cost every hasty member that time when her sealer is dead. We left it.

These are percent of capacity in the first three 5 s of that burst, from seed 1. None of them reaches 90% at once, so none was kept.

| | first | second | third |
|---|---|---|---|
| As it is | 73 | 83 | 91 |
| Accepting a connection costs nothing | 76 | 86 | 92 |
| She allows her first try 2 s, and so makes no second | 78 | 100 | 99 |
| Seats for 0.6 s of work, and not 1 s | 80 | 85 | 82 |

So the second tries are the dip after the first 5 s. Before that, we take it to be the work in hand, which grows by most of a second and gives no receipt yet.
With `rig-3x`'s arrivals the first 5 s give 60% and the next 82%. The real rig's 39% is reckoned from its last 20 s, when its rate has risen by half or more, most likely by compiling.

## A crowd with no lights

`quorate drill independent overload` gives its members no lights, and its receipts fell to a third after 40 s ([B2740](bugs/B2740.md)).
The simulator shows the same, with seven servers that can serve 131 a second, and 4,500 or 7,500 members who cast within 3 s. Cells are of those two crowds, with seed 1.

| | connections a ballot | handshakes | worst 5 s from 30 to 50 s into it, of capacity | longest wait, s |
|---|---|---|---|---|
| With lights, and 50 more members a second | 1.2; 1.5 | 1.2; 1.2 | 83%; 62% | 41; 73 |
| With none | 6.4; 9.4 | 4.0; 5.1 | 7%; 0% | 59; 109 |
| With none, and the newest go first once the oldest has waited 10 s | | 2.7; 3.2 | 33%; 22% | 56; 95 |

With no lights she takes a place at one more server after 0.7, 2.5, 7, 18 and 30 s. One place serves her, and Chromium finishes the handshakes of the others. Those come to the heads of the lines together.
Serving the newest first was not kept. It gains little, and with lights it cost order: 94% were served in fair time at ten times capacity, against 100%. Fewer tries would make [B2220](bugs/B2220.md) worse.

## A starved cold start

Cold drills on crowded cores served almost nobody. [B2522](bugs/B2522.md) has the cause. These are of 743 members in 25 s, with 13 cold JVMs on four cores, one run each.

| | handshakes a visit | median wait | longest | receipts in the first 45 s |
|---|---|---|---|---|
| Before, with other work on those cores for part of the run | 7.8 | 54 s | 79 s | 75 |
| A light's line counts every slow step, and not only opens | 7.2 | 57 s | 69 s | 50 |
| Instead, her time starts after her event loop's turns | 3.3 | 31 s | 40 s | 350 |

**Our guess was that slow servers with no line showed no load.** The second row was built for that, and taken out. A trace of one server then showed its arithmetic idle for two thirds of the time, and steps that took under a second. Half of the CPU went to compilers.

The generator still starts every voter on time, and they share its loop equally. So none finishes early. Holding new voters back while its loop is late would mend that.

## The close in a backlog

`close-in-backlog` took 61 s to tell its last member, where the old door took 18 s. [B2523](bugs/B2523.md) has the cause. It now takes 14 s.

Four signed lights that say *closed* would spare her the handshake. But she is also told then whether her code had voted, and only a server's look-up gives that.
