# How long a sealer waits for a late note

## The problem

In version 2 a member's code reads a standby share. So a sealer went without a mask only once `t` authorities had found its author 7 s behind, and one paused authority
stopped everyone. At 9,000 ballots a second on 82 machines, receipts fell to about 10 a second for three seconds.

Version 3's escrow slot is as secret as a fresh one, so the sealer can decide alone, and soon. But escrow costs every verifier CPU, and it comes
most easily when CPU is short. The rule must not leave out an authority that is only further away, or as loaded as the rest.

Unless a row says otherwise, figures are from `quorate crowd SCENARIO --small`, seed 1, one run each. Its table of costs is version 2's, and has no cost for escrow.

## What the linger is measured by

| option | verdict |
|---|---|
| A timer from the `n - h`th note | Not built. When the sealer itself stalls, the timer fires before it reads the notes that have come meanwhile. Every order also waits out the timer for an authority that is dead |
| That timer, and none for an authority that missed its last few deliveries, until it passes a trial order | Not built. It needs a count and a state for each authority. A liar that answers just in time costs the whole linger anyway, and an honest authority stays in escrow for up to 2 s after it is back |
| **How far the authority is behind, by the detector** | Chosen. That counts from its oldest unanswered frame, against frames that `n - h` have answered. So an authority that is late already is not waited for, and one that has caught up is, at once. The rule keeps no state |

Reviewers at first had a longer linger than members who wait. [Distance ended that](#one-linger-for-all).

## How long

Slots in escrow for each ballot, with the linger for a member who waits and for one who reviews. The second also applied for 30 s after a line. The allowance for load, below, was not yet built.

| scenario | 30, 80 ms | 100, 400 | **250, 1,000** | 500, 2,000 |
|---|---|---|---|---|
| `one-further`: healthy, 150 ms later, nobody reviews | 1.00 | 1.00 | 0 | 0 |
| `three-further` | 2.86 | 2.85 | 0 | 0 |
| `slow-500`: three are that slow for half of the run, and members review | 1.41 | 1.40 | 0 | 0 |
| `unequal`: twice capacity, speeds up to three times apart | 0.70 | 0.007 | 0 | 0 |
| `one-core-no-stalls`: seven servers on one core | 1.82 | 0.81 | 0.014 | 0.003 |
| `sites-fail`: p99 from Cast in the first 5 s, ms | 1,621 | 1,634 | 1,650 | 1,652 |
| `one-further`: median from Cast, ms | 782 | 780 | 925 | 925 |

250 ms and 1 s is the least pair that keeps the far and the slow in. Its price is their distance, 145 ms, for a member who does not review. We expected a longer linger to show in the p99 when sites
fail. It does not: only the orders of the first linger wait, and that p99 is made of her own tries of dead nodes.

## One linger for all

A member who reviews for under a second presses Cast during her open, and her sealer does not learn of it. With 5% of such members, they set the p99.
These runs have round trips of 60 ms, members who hedge, and a cost for escrow. Each cell is the p99 of the worst 5 s in ms, and then the ms of CPU for a ballot over the whole run.

| a reviewer's linger | 1 s | **250 ms** |
|---|---|---|
| `far-one-paused` | 772; 3.77 | 734; 3.77 |
| `far-three-paused` | 980; 3.81 | 844; 3.80 |
| `far-three-flapping` | 1,038; 3.92 | 848; 3.97 |
| `far-one-slow-350` | 882; 3.71 | 720; 3.91 |
| `far-three-slow-500` | 1,005; 3.93 | 890; 4.20 |
| `far-one-slow-950` | 1,411; 3.68 | 734; 3.87 |

So an authority that is over 250 ms slow now goes into escrow for everyone, at up to 7% more CPU in these runs. A server that has lately had a line cannot spare that, and still lingers 1 s.

## Load

The measure removes a delay that all share. It does not remove the spread between healthy authorities, which grows with that delay.

| a member who waits gets | `one-core-no-stalls`: slots in about 19,600 ballots | `unequal`: in 131,400 |
|---|---|---|
| 250 ms always | 20,716 | 1,403 |
| 1 s while this server has a line | 837 | 0 |
| 1 s for 30 s after a line | 277 | 0 |
| Twice what the quickest four have lately taken over 150 ms, up to 4 s | 1,423 | 1,403 |
| Four times that | 0 | 1,403 |
| **Four times that, and 1 s for 30 s after a line** | 0 | 0 |

We first took the third row, and a real drill showed that it was not enough. `workloads/smoke.json` on four cold cores had **638** healthy slots in escrow for 988 ballots. Masks took seconds, but too few members
came to fill a gate, so there was no line. With the last row it had **7**. We hoped that the allowance would replace the rule on lines, but `unequal` needs both. Its quickest four are quick.

A server that stalls is still left out. In `one-core`, where each stops for up to 4 s, 19,361 ballots had 9,028 escrow slots. That is as it should be: a stall is not load.

## What it gains

| p50 / p99 from Cast in ms, with three sites paused and round trips of 60 ms | version 2 | version 3 |
|---|---|---|
| `sites-fail`, first 5 s | 377 / 3,782 | 355 / 1,650 |
| The next 30 s | 315 / 3,347 | 304 / 504 |
| `sites-fail-no-review`, first 5 s | 7,065 / 8,476 | 840 / 1,970 |
| The next 30 s | 1,151 / 5,087 | 838 / 1,965 |

Both columns have [B530](bugs/B530.md)'s fix. Without it, version 3's first figure was 355 / 6,736, so lingering alone would have gained nothing there.

The p99 of the first 5 s is still over 1 s. A member whose sealer has paused tries dead nodes one after another, at 390 ms each. And a sealer that is short of CPU still holds its own members: in `starved` the p99 was 7.4 s, against 8.2 s in version 2.
Letting such a sealer name itself in its greetings, though it has a line, only made that 6.0 s, so we left it.

## On real processes

These ran on four cores of a machine that was overloaded by other work, at 12 members a second, so their waits say nothing. Every promise held in each.

| drill | ballots | escrow slots |
|---|---|---|
| Round trips of 60 ms, and three authorities 150 ms later for 30 s. Nobody reviews | 726 | 0 |
| The same distance, and three authorities paused for 15 s, in which 169 pressed Cast | 726 | 534 |
| Each lie of an authority in turn | 1,050 | 1,272 |

Nothing has been measured at the peak rate, or on many machines.

## Sealers that disagree

On 221 cores, [sites that restarted in turn](earlier-runs-at-the-peak.md#at-the-targets-size) cost a p99 of 5.1 s, in lines and at sealers. `tight-restarts` plays those faults in virtual time, and gave up to 5.3 s.
Its slowest members had not waited for a cold sealer. They had their masks from a warm one, and then asked up to four helpers for the last.

A cold authority was between 0.5 and 1 s behind. Servers that had had a line excused it, and a sealer with none gave up. She needs four witnesses, and there were none to find ([B2821](bugs/B2821.md)).
Each helper costs a handshake and a fetch, mostly at the cold servers, which keeps their lines up. [We had seen this gap](lights.md#short-freezes) in short freezes, where it was not the main cause.

**A sealer that lacks witnesses now waits as long as the most patient honest one would.** These are of `quorate crowd --small`, with seeds 1 to 4. No real process has shown the loop or the gain.

| | before | after |
|---|---|---|
| `tight-restarts`: p99 of the worst 5 s, ms | 2,252; 1,049; 3,753; 5,311 | 1,067; 1,043; 1,080; 1,041 |
| Its longest wait, s | 6.6; 3.2; 8.0; 10.0 | 3.2; 3.2; 3.3; 3.2 |
| Its fetches for 1,000 ballots | 50; 29; 98; 114 | 2; 5; 3; 3 |
| `far-three-slow-950`: p99 of the worst 5 s, ms | 26,286; 972; 968; 16,585 | 2,506; 972; 968; 2,409 |
| Its handshakes for a ballot | 1.89; 1.23; 1.22; 2.16 | 1.23; 1.23; 1.22; 1.23 |
| `far-rolling-restarts`: p99 of the worst 5 s, ms | 1,619; 1,466; 939; 1,032 | the same |

The last makes few fetches, and did not change. Its slowest members wait in the lines of cold servers.

| it waits longer for | why not, or why |
|---|---|
| Any authority that is not yet named | The same gain in the restarts. But one whose link to this sealer is dead would cost 1.25 s, and not 0.5 |
| One that answers any frame | The same gain. But one that answers only probes would cost as much, which a test forbids |
| **One that has also given a note in the last second** | Chosen |

**What it costs,** by argument: a liar that gives its notes 1.2 s late to three sealers, and on time to the rest, now delays their opens by that much. Before, it cost 0.5 s and a helper, unless the sealer had had a line. A member who reviews does not notice.

## Smaller choices

- **A failed trial is held against an authority for a minute,** and its notes are kept back. Were that absolute, a liar that had been mended and three outages in the same minute would stop all casting. So such notes are delivered when no others can come.
- **An authority is silent at 1 s,** since no order waits longer for it. It then gets only probes, which spares a slow server work that nobody would use.
- **A server owes 128 frames at most.** Further orders wait, and leave in fuller frames. An order that has been delivered is never sent.
