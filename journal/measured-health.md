# Measuring whether members can vote

## The problem

`status`, the authorities and the status page each predicted it from what replicas said of themselves, partly from how an English sentence began.
Each pattern of cut links needed a new case, and each case bred the next bug: [B228](bugs/B228.md), [B283](bugs/B283.md), [B285](bugs/B285.md), [B332](bugs/B332.md),
[B403](bugs/B403.md), [B409](bugs/B409.md). A worker without its sequencer says the same in the last two, and is of use in only one.

## Typed faults

`Health` was the worst state and a sentence, and [B331](bugs/B331.md) had added a second state beside it. It is now a list of faults, each of a kind. The state and the other facts follow from the kinds.

## The measure

Only the chosen option was built. The others were weighed on paper.

| option | verdict |
|---|---|
| A probe that consensus orders, in a block that adds no entry | It is the truest. But every block is stored, so an idle board's disks would grow. It needs a new payload version, a guard against repeats, and exceptions for the opening and for [B191](bugs/B191.md). |
| Recent receipts | An idle board has none. A ballot that is posted again also gets its receipt with no quorum, so one member could keep an authority healthy through an outage. |
| The quorum read, `SizePoll` | It shows neither acks nor that sequencers can send, which is B332. |
| A probe beside consensus, over the same links | Chosen. It writes nothing, so repeats, old data folders, the opening and B191 need no rule. |

| question | answer |
|---|---|
| Whose word counts? | The first plan was that of f + 1 workers. But with one replica down and one peer port walled off, ballots pass through that one worker alone. So replicas sign, and one answer is proof. |
| How is it fresh? | By the caller's nonce. A time would have made a wrong clock an outage. |
| What bounds the work? | Callers share a probe, and a worker starts four a second at most. An authority keeps to one worker while that works. |
| B332 | An answer returns on the caller's connection, and a vote does not. So a sequencer calls the asker back before it signs. |
| B409 | The probe names the latest entry that changes what the log admits. A worker that lacks it does not sign. |
| The close | The first probe ignored the clocks once the deadline had passed. It passed while too few workers could confirm the time, and so acknowledge the close. A worker that has been in doubt for 10 s now does not sign. |
| The page | It verifies no probe. It goes by the health of enough authorities for a ballot, of which one is honest. |

## On real processes

Three authorities and four replicas on one machine, some of them split into two workers and a sequencer, with links cut by the firewall. Each row ran once or twice, with a real member.

| fault | `status` | authorities | receipt |
|---|---|---|---|
| none. The replicas' folders grew by 0 bytes in 10 s | 0 | 200 | yes |
| the workers of two replicas cannot dial out (B285) | 0 | 200 | yes |
| the sequencers of two cannot (B332) | 1 | 503 | no |
| one replica is down, and two sequencers hear each other only through the third | 0 | 200 | yes |
| one is down, and another's workers cannot call their sequencer (B403) | 0 | 200 | yes |
| the same, 16 s after the grace period, with the close stuck | 1 | 503 | |
| every sync takes 2 s | 0 | 200 | yes |

In the B403 row `quorate close` failed, since it needs answers from the workers of a quorum. The probe measures ballots, and not that command.

## What it does not show

- It runs no round and no sync. If consensus or a disk fails while every link works and [every message is read](bugs/B1061.md), it passes until a real ballot has waited at the worker that is asked.
- f liars can sign probes and withhold real votes. That matters only while others are down too.
- A worker that has missed an amendment does not sign, though it would acknowledge most ballots. The member with the new code could not vote through it.
- Sealing is still judged by what servers say of their links to each other.
