# Version 3 of the ballot and its session

## The problem

In version 2 an absent authority's share lies under a mask that derives from the member's code. That had three results:

- Whoever had the codes read those shares ([B133](bugs/B133.md)), and with the tally sometimes whole ballots ([B99](bugs/B99.md)).
- So going without an authority cost secrecy, and sealers waited 7 s before they did ([B15](bugs/B15.md)).
- She knew her whole masks, so any lie to a coercer was false about four of them, and one key file exposed it ([B132](bugs/B132.md)).

## What was chosen

[The specification](../docs/specification.md) has the bytes. A model designed it and another reviewed it. It has no security proof.

| part | gives | costs |
|---|---|---|
| An escrow slot: the share in ElGamal, in the exponent, under the ballot's proof | No code reads a share, so nobody need wait | Sums open as points, so 18 answers take nine lanes and not two |
| Three anchors, whose masked shares are zero and are not written | 864 bytes of those lanes back | Nothing measured |
| A part of each mask that only the sealer adds | She shows a coercer her true notes | Her masked shares now pass through the sealer |
| The veil | Those shares say nothing until she posts | 32 bytes, and a hash for each verifier |

These were rejected on paper, and none was built:

| other way | why not |
|---|---|
| Better tables | A code holder with three authorities runs trial sessions, and exhausts whatever a table commits to |
| A Diffie-Hellman value in the pad, with no proof | One member spoils three honest openings for good |
| Paillier, which would keep the wide lanes | Its operations alone took 1.7 ms a slot to verify |
| A backup under a joint key | It needs key generation among all seven, and the record alone falls with discrete logarithms |

## Choices in the code

**One seam.** `BallotScheme` picks `escrow` or `standby` from the manifest. `ballot` and `masking` keep what both share: requests, wrapping, fresh slots, the bit proof, the sealer's blinding and
batch verification. A version supplies a `Prover`, a `Sealer`, its `BallotChecks` and its `HiddenPart`. Masks used to be private to one package. Three now need them, so those accessors are public.
The two shared session classes still have a method each that only versions 1 and 2 call, to fix the standby slots.

**A missing link is no value.** A ballot with no escrow slot has `LinkScalars.NONE`, which writes no bytes and is never read. The sealer takes the form of a response from the commit that it kept.
So a free `z4`, which proves any vote, has nowhere to travel.

**Her own checks hold her secrets.** The batch check's sum promises no constant time. So the terms with `m_j`, `alpha~` and `u~*` are first evaluated in constant time, to three points. If the sealer is honest, it could compute those itself.

**No inversion for the anchors.** `Through` needs Lagrange weights that depend on which slots are in escrow. A cache would have a key that an attacker picks, among 3 * 10^8 at 32 authorities. All denominators are distances from 1 to 32, so a table of those inverses does.

**The stock of sessions.** A sealer prepares sessions before it knows the member, but `Blind_q` and its parts of `Y` and `Z` depend on her section.

| option | outcome |
|---|---|
| Prepare only `k` and `E` | That is one multiplication of about 80, so the stock would be useless |
| Refill at random, by section size | The stock drifts to the sections that nobody asks for, and stays full |
| Throw out the oldest on a miss | Up to twice the work |
| Start by section size, and replace what is taken | Chosen. Nothing is wasted. A member of a small section may wait for her own, as all do when the stock is empty |

The parts for escrow are left to the commit, since most sessions need none. Version 2's part of `T` moved there too, so that both versions share one stock.

## Cost

These are µs a ballot on one AVX-512 core, for 4 of 7 and 18 questions, from the class behind `quorate bench`, in batches of 64. The machine was overloaded, with a load of about 100 on 32 cores, so the times are high and only the ratios mean much.
The four cases took turns in one process, 30 times. Each cell has the medians of two such runs.

| | bytes | voter | one mask | sealer | verifying | all authorities, against version 2 | with 11 verifiers |
|---|---|---|---|---|---|---|---|
| version 2 | 2,206 | 1,727; 1,650 | 158; 153 | 987; 930 | 193; 187 | 1 | 1 |
| no escrow slot | 2,878 | 1,830; 1,769 | 207; 204 | 1,104; 1,041 | 228; 218 | **1.23; 1.23** | **1.21; 1.19** |
| one | 3,438 | 2,259; 2,198 | 208; 199 | 1,580; 1,506 | 335; 333 | 1.36; 1.35 | 1.53; 1.51 |
| three | 3,214 | 2,521; 2,446 | 209; 200 | 1,890; 1,788 | 407; 400 | 1.32; 1.29 | 1.78; 1.75 |

The aim was at most 1.25 with no escrow slot. It is met narrowly: the middle half of the pairs ran from 1.19 to 1.27. Most of the rise is in the masks, whose commitments have ten terms and had three.
Both versions ran in this code. The bench used to leave out wrapping, and count a signature check that servers no longer make, so its masks cannot be compared with 0.5.0's.

**A wrong first figure.** Separate runs of `quorate bench`, five for each version, gave 1.04 to 1.47 with the verifiers. The load changed more between runs than the versions differ.

## Planted faults

`League` is a voter and a sealer who know every mask and prove what they like. Its random choices repeat, so it can read the weights of one draft, and build errors that cancel under them.
Each fault below was planted alone, and the tests beside it failed.

| fault | test |
|---|---|
| `gamma` is all ones | `EscrowSoundnessTest.errorsThatCancelAcrossLanes...` |
| `w` is fixed | `...AcrossEscrowSlots...`, `...AcrossWrittenSlots...`, `...BetweenAWrittenAndAnEscrowSlot...` |
| The digest lacks the ciphertexts; `y`; `X`; `hv` | `theDigestCoversEveryByte...`, and for the first two those above |
| It lacks the escrow slots' places | `theDigestCoversWhichSlotsAreInEscrow` |
| The link's two equations have one coefficient | `errorsThatCancelAcrossAnyTwoEquations...` |
| A constant coefficient on the link; on the sharing | `errorsThatCancelAcrossBallots...` |
| No link | `rubbishInAnyOneCiphertext...`, `z4CannotMakeUp...`, and six more |
| No sharing equation; no bit equation | `aConsistentSharingOfAMillion...` |
| `z4` is read with no escrow slot | `z4CannotBeSentWithoutAnEscrowSlot` |
| `e` lacks `O` | `anOThatIsChosenAfterE...` |
| The seal lacks `z3` and `z4` | `theSealCoversEveryByteOfTheProof` |
| `zc4` is read with no escrow slot; her first check is gone; her second | `EscrowVoterTest.aConstantInTheSealersSharing...` |
| She checks no link | `aReplacedCiphertextFailsHerCheck` |
| `kappa` is all ones; it lacks `hc` | `twoLiarsWhoseMaskErrorsCancel...` |
| Her masks stay after the commit | `herMasksServeOneCommit...` |
| The wrapping key ignores her keys | `aReplayedDeliveryDoesNotOpen...` |
| `k` stays after the commit | `EscrowSealerTest.racingCommits...`, `inOneBatch...` |
| The session stays after a response | `aSpoiledResponse...`, `inOneBatch...` |
| The sealer draws from its key file; its seed follows from `k` | `noSecretOfASessionFollows...` |
| One `u~` for all lanes; one `u'` | `EscrowHidingTest.eachLaneHasItsOwnRandomness...` |
| No `u'` | That, `anAuthorityThatGaveOneFreshMask...`, and `KeyFileCoercionTest.herLieStands...` |
| No `u'`, and `u~` from her code | `EscrowSecrecyTest.herCodeAndThreeAuthorities...`, `SecondBallotTest` |
| No `mu` | `sheLearnsNeitherAWholeMask...`, `KeyFileCoercionTest` |
| The veil has no offset; no `tau` | `allSevenAuthoritiesRead...`; `norCanTheyTestAGuess...` |
| A ballot is read under any tag | `EscrowShapesTest.aBallotOfVersion3IsRefusedUnderTheOldTag` |

**One fault first got past the coercer.** With no `mu`, every coercion test passed, since he looked only at the authorities whose key files he held. He now also uses any hidden part that needs no key.
So those trials are only as good as the checks that somebody thought of.

**Her checks needed a stronger liar than a real one.** A sealer that only adds a constant breaks the public proof too, so a test of that would pass with her own checks deleted.
The test's sealer is told her secrets, and seals a valid ballot of other answers. With an escrow slot it can pass either of her checks, and never both.

## Fuzzing

Each new decoder is in `MutationTest` and `scripts/fuzz`, with and without an escrow slot. One target has her sign each mutant, so that it reaches the equations.
Jazzer made 118,000 runs over all the project's targets in 100 s, and found nothing. Its one earlier report was the harness's mistake: it took another process's valid sample for a changed ballot.

## Not done

- Deriving the hidden parts from a seed that the sealer commits to, in place of seven Diffie-Hellman values. [On paper it is sound](hidden-parts-from-a-seed.md).
- No test has an authority talk with a coercer's program through orders and notes. That attack works, and is in [B132](bugs/B132.md).
- `Voter` does not stop a client from using one unwrapping key for two sessions, and so one set of masks twice. The clients draw a new key for each open.
