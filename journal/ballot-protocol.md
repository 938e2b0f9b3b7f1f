# The ballot protocol

## The problem

Seven authorities count 4.2 million ballots of 18 answers. No three may learn anything, any four must
be able to finish, anyone must be able to check the count, and a member at home must be unable to
prove her vote. At 9,000 ballots a second, every replica, counter and auditor verifies every ballot.

Two existing systems were measured on such a ballot when the protocol was designed. ElectionGuard 2
took 20 ms to verify one and Belenios 3.0 took 33 ms, at 17 to 19 kB each. The faster needs 180 cores
per verifier at that rate. Both encrypt to one joint key, and neither is receipt-free for a remote
voter.

## The choice

A voter posts Shamir shares of her answers under masks that the authorities commit to (Benaloh and
Tuinstra; Cramer, Franklin, Schoenmakers and Yung). One vector proof shows that all answers are bits
(Bootle et al.), and one random dual codeword shows that the shares are a sharing of them (as in
SCRAPE). That leaves about 21 variable points a ballot, all in one batched multiplication.

Masks alone are not receipt-free, as Hirt and Sako showed. So she never learns a commitment's whole
blinding, and one authority, the sealer, re-randomises her shares and proof without seeing the vote.

These were rejected on paper, and were not built:

| option | why not |
|---|---|
| Shares encrypted in the exponent | no tables, but 126 points a ballot, about six times the work to verify |
| A booth that makes the proof | it learns every vote and holds every receipt |
| Fresh masks from all seven, always | one authority could stop the election |
| Leaving out an absent authority's share | no longer could any four finish |

The combination has no security proof, and has been model-reviewed only.

## Packed against per-answer shares

Both run through the same code, since answers per lane is a parameter. The figures are microseconds a
ballot from `quorate bench --seconds 3 --answers-per-lane N` at commit 04147a7, as the median and range
of three runs. They come from one AVX-512 core of an AMD EPYC (family 26) that was heavily shared (load
130 to 170 on 32 cores), so differences under about 30% are noise.

| answers per lane | lanes | bytes | voter | mask | seal | verify |
|---|---|---|---|---|---|---|
| 1 | 18 | 5,790 | 1,178 (1,163-1,481) | 72 (69-82) | 825 (771-932) | 93 (89-128) |
| 5 | 4 | 2,654 | 692 (613-832) | 41 (39-55) | 570 (495-643) | 103 (75-111) |
| 10, the widest for 4.2 million | 2 | 2,206 | 634 (599-788) | 40 (34-44) | 525 (483-628) | 87 (74-97) |
| 18, for rolls below 16,384 | 1 | 1,982 | 646 (507-673) | 41 (30-42) | 581 (424-583) | 85 (72-96) |

The widest packing is the default. It makes ballots 2.6 times smaller, and nearly halves the voter's
and the masks' cost. It does almost nothing for verification, which is the cost that one would expect it
to cut: a lane adds only terms on fixed bases, and a batch merges those at one scalar multiplication
each. The price of packing is that the roll's size is fixed in the definition.

## Batches

Every step takes a list and gives a list, on the voter's side too. The code of a stage speaks of one
item, and `StagedBatch` pools the curve arithmetic and carries each refusal to the end. Medians from the same
runs, with `--batch N`:

| batch | voter | mask | seal | verify |
|---|---|---|---|---|
| 1 | 1,407 | 176 | 1,109 | 488 |
| 8 | 803 | 51 | 629 | 156 |
| 256 | 634 | 40 | 525 | 87 |

Eight requests get most of the gain in the booth. Verification keeps gaining, since a batch shares its
60 fixed terms and its buckets.

A batch that fails is bisected. The first version put the member's signature in the same large
equation as everything else. That gave the costliest path to anyone at all, since spoiling a signature
needs no credential. Her signature is now checked first and alone:

| 256 ballots, microseconds each to verify | one equation (99b422c) | her signature first |
|---|---|---|
| all valid | 98 (78-101) | 87 (74-97) |
| all bad, from an outsider | 1,000 (968-1,049) | 212 (170-214) |
| all bad, signed by members | | 1,074 (1,041-1,225) |
| one bad, signed by a member | | 217 (204-243) |

So the worst flood costs about 12 times as much per ballot as honest traffic, and takes a credential.

## Flaws found while building it

### Forging after the seal does not beat every program

The first recipe for lying was to get the ballot sealed, then forge the transcript, and redraw the
forgery until the coercer's program made the same visible choices. That assumed few visible choices:
the 35 ways to pick standby slots.

But an authority keeps no state, and gives a new mask to every request. A program can ask each of the
seven for 64 masks, and let a hash of all that it was shown pick among them. The picked serials are
signed and public, so the ballot carries 42 bits of a hash of her true masks. That costs the program 448
requests, and costs her about 2^42 redraws. The program is `hash-in-serials`, and a test shows that
forging afterwards gives up on it.

| fix | verdict |
|---|---|
| One mask per session and authority | needs state for every mask, shared by all of an authority's servers |
| A serial that is a function of the session | the same request would give the same mask, and a second copy confirms a receipt |
| Forge first | chosen; no message changes |

She knows both sets of answers beforehand, so she can shift the masks before the program sees them, let
it pick, and then commit on those slots herself. Only the choice of standby slots still needs redraws,
since the shift must be zero there. The price is that she must plan the lie before she commits, which
she can: she knows whose program she runs. The threat model gives this order.

### "Excluded" could have taken a result back

If a wrong opening disqualified its author outright, an authority could post a right opening, let the
result appear with exactly four, and then post a wrong one. An opening is right or wrong by arithmetic,
whoever sends it. So the tally uses the first four right ones, and names the author of any wrong one
beside it. An authority can be in both lists.

### One definition could have two election ids

The id hashes the authorities' signatures, which were randomised, while codes and standby masks derive
from the definition. So signing again gave a second valid election with the same standby masks. We first
left that as an operating rule, and later [closed it in code](second-elections.md).

## Mistakes already made once

Model reviews of earlier drafts found these. Each is a test; those with no module named are in `protocol`.

| mistake | what it allowed | test |
|---|---|---|
| Sealing without checking the bit equation | a seal on a spoiled proof showed the vote | `aSpoiledResponseGetsNothingBackAndNoSecondTry` |
| Showing the sealer the masked shares | it read changed answers across two attempts | `noBoothMessageHoldsAMaskedShare` |
| Hidden blinding from a long-lived key | framing honest authorities; confirming an old mask | `revealedKNamesExactlyTheAuthoritiesWhoseMasksWereWrong`, `anOldSessionsSlotsFailInANewOne` |
| Keeping `k` past the first commit | a racing commit fetched `k` for a sealed ballot | `racingCommitsNeverYieldBothKAndASeal` |
| Trusting a revealed `k` | a wrong one implicated all seven | `aWrongKImplicatesTheSealerAlone` |
| Carrying blame over without proof | three liars kept her from casting | voter: `castsWithAnyThreeFaultyAuthorities` |
| One batch coefficient per ballot | a ballot worth a million votes | `errorsThatCancelAcrossEquationsAreRefused`, and across ballots and signatures |
| A constant term in `delta` | colluders flipped a guessed answer | `theSealReplyHasNoRoomForAConstantInDelta` |
| No hidden blinding in the sealer's own slot | a receipt, with three standby slots | `everyFreshSlotHasHiddenBlindingTheSealersOwnIncluded` |
| Using standby unchecked | one authority blocked casting | `aWrongOrUndecodableTableEntryLeadsToAClearSlotThatCounts` |
| A Merkle path not bound to (j, i) | another's entry "proved" an honest table wrong | `aPathForAnotherMemberOrTableProvesNothing` |
| The code's check bits as the trust anchor | a forged definition in 28 s | `aManifestWithAnotherIdIsRefusedThoughItIsValidlySigned` |
| A replayable open | a logged request cancelled her sessions | authority: `aReplayedOrOvertakenOpenChangesNothing` |
| Trusting a replica's refusal | one replica stopped her voting | voter: `castsDespiteTheFirstTwoReplicasAskedRefusing` |
| One opening each, on a board that can fork | one colluder and a fork revealed a ballot | authority: `aPeersConflictingHeadStopsTheOpeningForGoodAndLeavesEvidence` |

And faults that other voting systems have had:

| fault | test |
|---|---|
| A challenge that omits part of the statement (Helios) | `theChallengeCoversEveryPartOfTheStatement` |
| One member's ballot replayed as another's (Helios) | `oneMembersBallotCannotBeReplayedAsAnothers` |
| Generators with a trapdoor (Swiss Post) | `generatorsAreDistinctHashesOfFixedLabels` |
| No check of group membership (Belenios) | `pointsOutsideTheGroupAndScalarsPastItsOrderAreRefused` |
| A verifier that passes a tampered ballot on some runs (Belenios 3.0) | audit: `aBallotWithGoodSignaturesAndABadProofFailsEveryTime` |

Changing a byte of a ballot tests little, since the member's signature refuses it first. So the tests
also sign each change, and play a voter and sealer in league, whose ballots have only valid signatures.

To see that the tests can fail, eight faults were put into the code one at a time: a shared coefficient,
a kept `k`, a trusted `k`, no proof of her masks, no path check, a challenge without the slots, no bit
check at the sealer, and no dual codeword. Each failed at least one test.
