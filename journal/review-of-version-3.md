# A review of version 3

Model-reviewed: one model, which wrote none of the code, read it against [the specification](../docs/specification.md) and [the threat model](../docs/threat-model.md).
Most of what follows is argument from reading. Only the lines that name a test were run. It is no security proof.

**It found no ballot that counts wrongly, no wrong opening that passes, and no leak of a share.** It found two bugs in service, four claims that said too much, and two gaps in the tests.

## What was read

| part | how much |
|---|---|
| `protocol`: `escrow`, `escrow.sums`, `masking`, `ballot`, `scheme` and `tally` | every line |
| `definition` | the parameters, sections, shapes, layout, sharing, generators, escrow keys and manifest |
| `group` | the search for counts |
| The sealer | the relay, the detector, both rules for delivering, the steps, the doorway and the table of sessions |
| The counter | the count, the opener, shards and erasure |
| The board | the log's rule, and the way of an opening into a batch |
| Java's client, and the page | the errand that makes a ballot, its rules for masks, and the session. In the page also all of version 3's arithmetic |
| The audit | its walk, its list of sealers and its hint |

## Findings

| finding | outcome |
|---|---|
| One code could hold any number of opens while an authority was away | [B570](bugs/B570.md), fixed |
| A shard's sums of many bands, and a result of many groups, were too long for their readers | [B571](bugs/B571.md), fixed |
| The threat model said that a sealer which forces escrow shows in the audit. One that picks a few members does not | reworded |
| It did not say that three quick liars set an honest sealer's pace. The linger is measured from the four quickest, so load on the others then causes escrow | added |
| It said that no arithmetic on secrets has an index that depends on them. The page picks between two points by each answer | reworded. The page's big integers take varying time anyway |
| It named a rare weight as something that merging cannot hide, and not a paper that few answered | added |
| No test held the audit to its own rule on replacements across bands | `VotingPeriodTest` |
| No test gave one version's opening to another | `EscrowShapesTest.noVersionTakesAnothersOpening` |

Both new tests passed at once, and no fault was planted for them.

One suspicion is open, and was not run. A server allows 4 KiB of heap for a session. Between commit and response, one with an escrow slot also holds a scalar of about 60 bytes for each lane.
That is 0.5 KiB for 18 questions, but about 17 KiB for the largest ballot. Members with thousands of codes could then use more heap than the limit means to allow.

## What was tried, and held

| attack | why it fails |
|---|---|
| A second encoding of a ballot | Every point is decoded, `E` and both of `O` too. Slot kinds fix all lengths. Anchors have no bytes to vary |
| Errors that cancel in a batch | The bit equation, the sharing, each link equation and each of her own checks draws its own coefficient |
| A count that overflows its digit | `b` covers the spares' weight, and the total weight cannot overflow, since the bands' sizes are checked first |
| A ballot that the board admits and a counter cannot read | Board, counters and audit have one decoder, which takes the shape from the index and refuses a registrar's |
| Liars' `C_j` with another section's `G_l` | It can only be part of a sharing of zero, and spoils only their own openings |
| An opening that moves a vote | `ctx` covers every opened point before `phi`. `zm` is bound in all the election's lanes |
| Stalling with parts | The board takes four entries for each authority and part, so a liar fills only its own places. Each travels in a batch of its own. The teller needs `t` right ones of each part, from anyone |
| A second opening after a restart between parts | Part 0 is on disk before any is posted, and names the head. Later parts repeat the same points under new nonces |
| The two sums apart | They leave only as one point, and the prover's nonces are hashed from the seed, `ctx` and fresh bytes |
| A hint that borrows, is short, or is not JSON | It is checked by range and by multiplication, or dropped |
| A sealer that shifts her vote | `X` is fixed before `gamma`, and `c` is hidden until `CheckCom` and `CheckLink` are fixed |
| A sealer that watches whether she notices | Whether her checks pass depends only on what the sealer added |
| A sealer that frames an authority | A note's key covers the session, and `k` is checked against `E` before any slot |
| A sealer that sends identities and zeros, to make the page throw | Run once, with and without escrow: each is caught as its lie |
| Masks that serve two commits | In Java a session never returns to gathering. In the page the drawn values can be taken once, even if the open reply comes again |
| A prepared session used twice, or in another shape | It leaves the stock under a lock, from the queue of her own shape |
| A coercer's program that holds the three anchors' keys, and so knows `delta` | The fourth slot's `mu` and `sigma`, and `u'`, still hide the difference |
| Three liars that stop her casting | Each further open at a sealer wants fewer notes, and an honest sealer waits for those that are left |
| A weaker version 2 | Its rule for delivering and the member's rule for masks make the decisions of 0.5.0's. Load never raises its 7 s, since the allowance is 4 s at most |

## The design's tests

All that apply exist. Those of soundness, hiding, the linger and masks for one commit were read whole, and assert what they should. The others were matched by name.
Three cases belong to features that are not built: rankings, the scalar of a device check, and a program that tests sessions.

## Not checked

- The field and curve arithmetic, Schnorr's batch equations, ML-KEM and the page's curve library. No timing was measured.
- The second verifier, the forger and the coercer's checker, and the set-up's commands.
- The arithmetic of versions 1 and 2.
- Anything under real load, or in a browser.
- That three authorities cannot tell her lie from the truth. It is still an argument.

[Hidden parts from a seed](hidden-parts-from-a-seed.md) answers a question of design that the review was also asked.
