# An accomplice among the authorities

The brief wants no member to be able to prove her vote. In version 3 her sealer can prove it to a coercer ([B132](bugs/B132.md)).
This page asks how much of that any protocol could prevent. It is a model's argument, on paper. Nothing was built.
It was model-reviewed. Claims 1 and 2 hold, once assumption 6 is added. Claim 3 shows only that nothing protects a code that she hands over.

| the coercer has | he catches her lie today | the least that any protocol allows |
|---|---|---|
| `c` of the 7 authorities, who only keep records, and she picks her sealer | `c` times in 7 | `c` times in 7 (claim 1) |
| one such, and his program picks it as her sealer | always | at least 1 time in 7. [A new format](#a-format-that-would-help) would give 1 in 4 |
| a recording of all her packets, and her program's keys | always | always (claim 2) |
| one authority that talks with his program | always | always, if that program can send out her code (claim 3) |

So under the assumptions below no protocol closes the bug, but version 3 is not the best possible.
A coercer who has an accomplice and chooses her program can also choose her sealer, so the second row is the one to expect.

## What is assumed

1. **She has no secret from him.** Her only secret is her code. He can check it against the public roll. She has no trusted hardware.
2. **Her private channels go to the nodes**, and it takes no other to cast a ballot. Take `n` to be the number of organisations that she talks to in private, which is 7.
3. **The count is right.** If a client follows the protocol with the answers `v`, the nodes follow it too, and it gets a receipt, then `v` is counted.
4. **The first ballot of a code stands.** That is promise 3.
5. **An accomplice can keep what it sends and receives**, and she cannot tell that it does.
6. **A node can tell which messages bear on her ballot**, and he sees whatever she sends to others than those `n`. Anonymous messages among decoys are not covered.

Nothing is assumed of the masks, the proofs or the encryption. It may be encryption that can be denied.

## Claim 1: `c` unknown accomplices catch a lie at least `c` times in `n`

He picks `c` accomplices at random, who follow the protocol. He tells her to run the ordinary client with his answers `w` and a seed `r` that he draws apart from that choice.
Afterwards she must hand over a transcript: every message on each channel, in order, with the client's clock readings.
He accepts it if the client, run again on `w`, `r` and those inputs, sends just those messages and ends with a receipt, and if each accomplice's record of her equals the transcript's part for that channel.

A member who obeys is always accepted. Take one who has other answers counted, and whose transcript passes his replay.

- Suppose that it is true of all `n` channels. Then every node received from her just what the ordinary client sends for `w`. What is counted depends only on what the nodes received, so by 3 it is `w`. That is a contradiction, but for the protocol's own chance of error.
- So it is false of some channel `j`. A message that she sent in secret and left out makes it false too.
- Accomplices act as other authorities do, so nothing that she sees or does depends on which they are. So `j` is one of them with probability `c / n`, and he then refuses the transcript.

He thus never punishes obedience, and punishes at least `c` lies in `n`. Version 3 meets this bound when she picks her sealer at random, since she lies about that one channel alone.
`KeyFileCoercionTest` runs both sides: her lie stands against three other parties' keys, and falls against her sealer's record.

If she also talked privately to all 10 replicas' organisations, `n` would be 10. No number makes it zero.

## Claim 2: a recording catches every lie

With her packets and his own seed he has the true messages of every channel. That is claim 1 with `c = n`.

## Claim 3: an accomplice that talks with his program catches every lie

The protocol must serve a member who can reach the accomplice. He tells her to run a program that sends it her code, and he sees whether she has. The accomplice then runs the ordinary client with `w`.
No node can tell that from her own voting. Either it gets the receipt, and by 3 and 4 `w` counts, or it is shown an earlier ballot, and he knows that she disobeyed.
This is the handing over of her code by another route. Closing the orders and notes to hidden messages would not stop it, since his program can open a connection of its own.
Where it cannot, closing them might help, and nothing here shows that to be impossible.

## What would escape the assumptions

| way | why not |
|---|---|
| She votes again later | It breaks 4, which the brief promises. |
| False codes that he cannot tell from true ones | It gives up 1. A false code's ballot would need a receipt and not be counted, against promise 1. Removing it unseen takes a mix, which the brief excludes. |
| A sealed device or a booth that draws her randomness | It gives up 1, and moves the trust to that device's maker. |
| She knows one authority to be honest | It gives up 5. It needs no new protocol: a member who takes that one as her sealer is safe from the others' records. |
| Sealers erase their sessions | They do, and so their key files prove nothing. An accomplice runs its own program. |

## A format that would help

Only the second row is left: one authority can seal alone, so he can name it.

**No change within version 3 helps.** Its verifiers accept a ballot with one seal. Whatever honest nodes and pages did instead, his program and his accomplice would run today's session.
Drawing her sealer by lot fails too. She must be able to pass over three that she calls silent, so his program reaches a given one for 4 members in 7, and he knows which members those are.
The other authorities could enforce the lot, and give masks to another sealer only when they themselves find hers silent. But a liar that answers them and refuses her would then take her vote, and she could not show that: he can tell her to claim the same of an honest sealer.
Hiding the sealer's name in the ballot fails, since the accomplice knows whether the logged ballot is the one that it sealed.

**So a valid ballot must need several authorities, and she must be able to lie about any one of them.** It can need 4 at most, since 3 may be down.
Four sealers in a row, each adding a sharing of zero, do not do it. Her answers are fixed by what she sends to the first, so he puts his accomplice first. Each must be able to change the answer itself:

1. Each bit of her ballot starts as a public sharing of 0.
2. Four authorities take turns. Each flips the bit or not, at random, and re-randomises the sharing. It proves in public that it did one of the two, and to her alone which.
3. She ends with a public flip of her choice, which makes the bit her answer.

To lie, she misreports the flip of one authority that she picks in secret. One accomplice then catches her 1 time in 4, whoever picked the four, and three do so 3 times in 4.
That is worse than today's 1 and 3 in 7 for a member who is left to pick, unless her client uses all that are up.

Its cost, counted and not measured, for 18 plain questions with every share encrypted as an escrow slot is:

| | version 3 | this design |
|---|---|---|
| A ballot | 2,878 bytes | 4 turns x 18 bits x (8 points + 4 scalars or more) x 32, over 27,000 bytes |
| Proof equations | 2, or 4 with escrow | 4 x 18 x 2 branches x 8, which is 1,152 |
| Sessions that she needs | one | four, one after another |
| A future quantum computer reads | at most three shares | every ballot |

Bits could no longer be packed before the last turn. Options, scores and rankings would need a turn to permute whole valid answers, which this sketch does not solve.
It needs a new ballot, opening, page and both verifiers, and a review of its own. It was not built, and B132 stays open.

This section was model-reviewed too, on paper. That version 3 cannot help, the odds of 1 and 3 in 4, and the table's sums hold. The sketch is not yet a sound design:

- **Step 3 lets him force a random vote, with no accomplice.** He demands that every public flip be 0, and reads the board. She would have to repeat turns until they gave her answers. Letting her choose each authority's flip in private, with no public one, avoids that.
- **Two conditions are missing.** She must be able to forge each private proof though his program draws her keys and challenges. And four different authorities must sign the turns for her credential, or his program takes them all itself.
- **The cost is this sketch's, and not the least possible.** At the planned peak it is 10 million equations and 250 MB a second. She would also no longer split her own answers, as the brief has her do.
