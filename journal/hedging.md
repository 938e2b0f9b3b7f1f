# Hedging, and proof of the line

## The problem

With round trips of 60 ms, a member whose sealer had stopped tried one node after another, and each dead one cost her 390 ms. Three sites that fail at once hold three sevenths of the members, so the p99 is
someone who meets all three. A sealer that held her with beats cost 2 s at her post and 10 s at her open. The aim was a p99 of 500 ms in every 5 s with one site down, and 1 s with three.

Unless they say otherwise, figures are from `quorate crowd far-... --small`, seed 1: the p99 of the worst 5 s, in ms. The simulated board takes about 240 ms and never fails, so a real one adds its own tail.
One member in 20 is *hasty*, and reviews for under a second. Healthy, the figures are 507 for all, 385 for those who review, and 665 for the hasty. The rules are in the specification.

| scenario | before: all | reviewing | after: all | reviewing | what gains it |
|---|---|---|---|---|---|
| `one-killed` | 601 | 569 | 580 | 557 | nothing |
| `one-paused` | 1,214 | 1,214 | 734 | 629 | the missed beat |
| `one-flapping` | 1,207 | 924 | 737 | 734 | the same |
| `three-paused` | 1,632 | 1,626 | 845 | 753 | three tries at once |
| `three-flapping` | 1,297 | 1,277 | 912 | 897 | the same |
| `three-slow-500` | 3,180 | 847 | 874 | 746 | a late beat gains no time |
| `three-lie-holds-opens` | 16,441 | 16,412 | 1,189 | 380 | the proof |
| `three-lie-holds-posts` | 2,701 | 2,682 | 1,026 | 978 | the proof |
| `three-paused-spread`: round trips of 10 to 210 ms | 7,455 | 7,499 | 1,297 | 1,226 | measured patience, and keeping slow hellos: from 2,982 |

The two columns also differ by the servers' changes of the same time, and the modelled board now answers a repeated post from its log. Pauses of 1, 2, 4 and 8 s of three sites give 778 to 851.

**The floor.** A silent sealer costs a round trip and 50 ms to notice, and two more to connect: 230 ms. A dead second carrier adds 110. So one site cannot meet 500 ms on a board whose healthy p99 is 385.

## Choices

**No warm spare.** The design had her connect to a second authority at review. `--with WARM_CARRIER` plays its best case; it was not built into the product.

| | handshakes a ballot | CPU, ms | one paused: all | reviewing | three paused: all | reviewing |
|---|---|---|---|---|---|---|
| Dial on a missed beat | 1.00 | 3.59 | 734 | 629 | 845 | 753 |
| A warm carrier | 2.00 | 4.04 | 666 | 649 | 914 | 751 |

It costs an eighth more CPU all evening, at the table's 0.45 ms a connection, and meets no further target. With three sites down the spare is dead for one member in seven.
With one, nearly 1% of a window's members have had their beat when it stops, and no spare tells them sooner.

**One copy, and two hellos.** Posting to all three carriers would save those 110 ms. By arithmetic it gives the board 29% to 43% more ballots, just as it has lost replicas. She posts to all only when a sealer has beaten and held, since no hello shows who would do that.

**No usual wait in the greeting.** The design had her hedge a post after the board's usual wait. A stall would then bring three handshakes for every ballot. The statements that prove a line now prove a slow board too.
Their weakness is their life: one honest statement serves three liars for 30 s.

## What went wrong

- **Hedges fed an overload.** At first a beat had a fixed slack. In a drill at 1,400 a second on a starved machine, most posts missed it, and members made 7.6 connections where they made 5.1 with hedging off.
  The host took more CPU from the first of those runs, so they do not compare well. The simulator had shown little, since its event loops answer at once.
  A post's beat now has twice the lateness of her session's slowest step, and she hedges her session only after a prompt greeting from a server with no line. That drill was not repeated.
  In `burst-3` she makes 8.62 connections and 1.97 handshakes, against 8.64 and 2.00 before. `burst-10` is as it was, at 21 connections. `no-quorum-15` went from 2.25 to 2.03, but `just-over` from 3.01 to 3.51, and `four-down-15` from 2.44 to 3.25.
  The price is that a member who presses Cast before any greeting still tries one node at a time.
- **Calling a hedge off** when the beat comes while she dials ended about a third of the hedges for silence, in a drill at 600 a second with its warm-up.
- **She dropped her one honest try.** A third place replaced the newer, which on a long link was just about to answer. Such a hello now runs on as a reserve.
- **Leaving a slow sealer's delivered session after Cast** helped the hasty, but cost a third of the receipts in a storm with late peers. It was taken back.

## What still misses

| three sites | all | reviewing | why |
|---|---|---|---|
| Slow by 190, 260 and 350 ms | 1,287, 1,792, 1,797 | 546, 604, 659 | A hasty member pays the delay at each of four steps. At 40, 60, 100, 500, 950 and 2,000 ms it is under 1 s |
| Hold commits, or responds | 3,135, 2,473 | 1,963, 2,439 | Each liar has her patience and `STEP_SLACK`, and no statement covers those steps |
| `takes-turns` | 9,879 | 5,682 | We think that they delay honest sealers' opens, and so get the statements with which to hold their own |
| `starved`, at a tenth of their speed | 9,687 | 9,388 | Probably the same, with honest lines |

The last two need statements that say how long the wait is. With spread distances one member still waited 15 s.
