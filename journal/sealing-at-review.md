# Sealing at review

## The problem

After Cast she made two requests: a response to her sealer, and then the post. So her wait held the sealer's queue for arithmetic, and a sealer that failed during her review cost her a whole new
session while she waited. In two evenings at full size the healthy p99 was 404 and 483 ms, and 5.5 and 9.1 s while an authority was dead. Responses could not gather either, since she was waiting
for them: one alone costs 346 µs, and one of eighteen 71.

## Options

| option | verdict |
|---|---|
| Respond at Cast, as first designed | It seemed safer not to finish a ballot that she might still change. But the sealer sees only a hiding commitment and a uniform response. Her shares leave her device in the post. |
| Watch her sealer during the review, with a held request | Not built. It is a sixth request, and she would still need a new session. |
| **Seal at review, and keep the ballot in memory** | Chosen. Cast is one request, which any replica can take. |

With nobody waiting for them, frames can gather too. They had each been served in a round of their own, with about 1.5 masks where 4 fill the lanes. A frame whose members are all reviewing now waits for the 40 ms round.
It shares its authority's part of a round with urgent frames, so a flood gains nothing by it.

## A post that meets the close

Everyone whose review spans an officer's close now posts a finished ballot, and the close entry alone does not show that it missed. She would ask `f + 1` replicas: 180,000 handshakes at the peak.

| option | verdict |
|---|---|
| Believe her sealer | It could post her ballot and tell her that it was late. |
| Compare the close's time with her clock | Nobody vouches for her clock. |
| A round trip before each post | It brings back the wait that we had removed. |
| Replicas sign the root of a bitmap of who voted | One signature for all, but a new tree in Java and in the page. Not built. |
| **Replicas sign for one member, and her sealer gathers `f + 1`** | Chosen. It costs each replica a signature for each late post, once. |

## What it gained

Waits are p99 in ms. The fleet had only 38 machines to give, so the evening ran at a third of its size, with the same load on each authority's server. The board's pace and the generators also changed, so
these are not the gain of this change alone.

| | before: full size, generators short | after: 630933a1, and d420fbc1 on slower hosts |
|---|---|---|
| Healthy | 404, 483 | 145, 267 |
| An authority is dead: the first 5 s | 4,677, 6,794 | 251, 1,065 |
| Afterwards | 5,475, 9,149 | 153, 667 |
| An authority pauses: the first 5 s | 2,385, 1,807 | 411, 1,218 |

We never got a profile of the dead authority's seconds at full size. The generators' shortage may have been much of it.

## Wrong guesses

- That full lanes would take a third off an authority's CPU. At 130 members a second for each server, its threads went from 4,150 to 3,300 µs. At 390 a second, in turn with 0.3.0, warmed CPU went from 3.6, 3.4 and 3.9 ms to 3.3, 3.5 and 3.9,
  while the hosts' speed moved by a fifth between runs. A busy server's batches were fairly full already, and [what is left](resting-loops.md) is handshakes, sockets and ML-KEM.
- That a third of the evening would fit on one machine of 32 cores. It took 29 of them, half in the generators.
