# Abstentions and options

## The problem

A ballot proved only that each answer is 0 or 1. Abstaining and choosing directors need a limit across several
bits. And a motion with 61.7% looked carried when it needed two thirds.

## A limit without a new equation

The plan was one constraint for each question, checked on the proof's responses, with one response left out. The
response that is left out *is* the check: everyone derives it from the others, and the bit equation then shows that
the derived bit is 0 or 1. So the verifier has no new equation that could be forgotten. The voter's and the sealer's
nonces are completed by the same function, with 0 in place of the challenge. Putting all answers first, then slack
bits, then implied bits made "packed" and "sent" two prefixes of one list.

| option | 18 questions with abstention | |
|---|---|---|
| two plain bits and no limit | 3,230 bytes | Yes and no together would pass. |
| three packed bits and a checked sum | 4,254 bytes, 6 lanes | The third count follows from the other two. |
| two packed bits and an implied one | 3,230 bytes, 4 lanes | Chosen. |

The sizes are from the specification's formula, for 4.2 million members.

## What abstention costs

| `quorate bench`, µs a ballot, one run | voter | mask | seal | verify |
|---|---|---|---|---|
| plain | 449 | 27 | 383 | 58 |
| `--abstain` | 923 | 31 | 902 | 69 |

Verifying hardly grows, because the new terms are on fixed bases and merge across a batch. The sealer and the voter do several
multiplications for each bit, and there are three times the bits. But a ballot is sealed once and verified many times. In drills with
7 authorities and 7 replicas on one machine, the servers' CPU for a ballot was 1.12 and 0.96 times the plain figure in two pairs at 900 a
second, and 1.37, 1.39 and 0.93 times in three pairs that overloaded the machine. The aim was 1.5 at most. The spread is the machines',
which were shared.

## Counting those who abstain among options

The plan gave "up to k" slack bits that sum to anything from 0 to `k`. Then the counts do not say how many chose
nobody, and a majority "of those who do not abstain" cannot be computed. So abstention is a counted bit of weight `k`,
and the slack covers 0 to `k - 1` exactly, with a last weight that is cut short. A ballot marks 1 to `k` boxes or
abstains, never both and never neither. `QuestionKindsTest` tries every assignment of the bits for `k` from 1 to 9.

## Deciding

- The default majority is more than half for options too, so a place can stay empty. Many elections of directors go by
  the most votes, so the signers' summary names `"plurality"` whenever the default is in force.
- "At least 2/3" of no votes is true in arithmetic. A motion on which everyone abstains is not carried.
- A quorum given as a share becomes a number of ballots when the election is defined. Following the amended roll would let
  a registrar move it while voting is open.

## Languages

Translations are in the signed definition, not beside the page, because a host that could change one could swap yes and
no for those who read it. The page's buttons stay outside, since the host supplies the page's code anyway.
