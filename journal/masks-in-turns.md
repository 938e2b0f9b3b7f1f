# Masks in turns

## The problem

Three liars could keep an honest server so busy with their orders that honest frames came back too late, and its slots went into escrow ([B1522](bugs/B1522.md)).
Each peer had a fair share of a round. But a round of three full shares took longer than the linger, and a frame waited for two.

## What a batch saves

We thought that the peak rate rested on large batches. It hardly does. These are µs of CPU for a mask, in two runs on one busy core with AVX-512.

| masks in a batch | 1 | 8 | 32 | 96 |
|---|---|---|---|---|
| 18 questions | 547, 485 | 247, 158 | 242, 178 | 222, 209 |
| 120 questions | 506, 718 | 359, 420 | 493, 455 | 469, 437 |
| 256 questions | 688, 1,146 | 573, 779 | 572, 587 | 590, 564 |

A mask's cost grows only threefold over those sizes, so one fixed pass serves for all.

## Options

| option | verdict |
|---|---|
| A smaller share for each peer | Not built. The share is what makes a slow server slow its own line, and not its peers' |
| A pass that is bounded by measured time | Not built. Liars could sway the measure with orders that are cheap to refuse |
| A round issues as many masks as before, and chooses them in passes | Failed. New frames used up what the busiest peer was owed, so a slow server fell behind. In the simulated storm of `PlantedLoopsTest`, fetches went from 0 to about 16,000, and receipts from 0.51 of capacity to 0.46 |
| **Turns go on until each peer has had what it was owed** | Chosen. That storm has no fetches, and 0.50 |

## The size of a pass

We first took 24. Two cases of `LingeringTest` then failed, which have three late liars. Their figure depends much on the schedule. These are its shares of capacity for seeds 1 to 5, with free escrow, where the test needs about 0.77.

| | | with no liars |
|---|---|---|
| Before | 1.00, 0.82, 0.89, 0.72, 0.97 | 0.818 |
| Passes of 24 | 0.72, 0.96, 0.97, 0.81, 0.97 | 0.813 |
| Passes of 48 | 0.97, 0.88, 0.97, 0.97, 0.89 | 0.815 |

So the old code fails it at one seed in five too. We took 32, with which every simulated test passes at its own seed. That is partly luck, and no gain.
The same holds for `LevelReceiptsTest.aLastingOverload...`: it needs 0.8, and the old code's worst 5 s had 0.80, 0.75 and 0.77 at seeds 1 to 3.

## On real processes

Seven authorities, 120 questions, and one core for the victim, on a busy machine. Each figure counts its slots in escrow among 20 ballots.

| | three liars flood it | nobody does | they flood it again |
|---|---|---|---|
| Before | 12 | 0 | 15 |
| The attempt that failed, with passes of 24 | 0 | 0 | 0 |
| The fix | 0 | 0 | 0 |

Whoever can fill a server's link or its public port can still delay it. [The threat model](../docs/threat-model.md#a-future-quantum-computer) counts that as an outage.
