# Restarting without trusting the disk

## The problem

A replica restored from a backup looks exactly like one that was killed a moment ago. If it trusts its
disk, it votes again in rounds that it has forgotten, and becomes a liar without knowing. Yet the board must
also come back by itself when every replica restarts, or when `f` are down and one more restarts.

## How far can it have voted?

To vote in round `v`, a replica held a certificate for `v - 1`. The quorum that signed it had durably entered
`v - 1`, and any quorum asked later includes an honest one of them. So `v` is at most one more than the highest
round that a quorum reports.

Believing reports would let a liar claim round 2^62 and silence the replica for ever. Attaching proofs to reports
would work, but there is a shorter way: a report *counts* only once the replica has reached that round itself,
which it can do only by certificates. A liar who claims too much is never counted, and is not needed. The same
test on the committed round makes "has heard from a quorum" and "has caught up" one state.

## Options for the doubtful rounds

The first three are kept as planted bugs, and the simulator rejects each.

| option | result |
|---|---|
| Trust the disk (`TRUSTS_ITS_DISK`) | Proposes twice in one round. |
| Abstain only through the reported round (`ABSTAINS_ONE_ROUND_TOO_FEW`) | Signs twice when it alone had seen a round end. |
| Cast no vote of any kind in doubtful rounds (`NEVER_ENDS_A_DOUBTFUL_ROUND`) | Never leaves round 1: a first start is a restart of all. |
| Abstain, say so, and nullify once a quorum of others have given the round up | Chosen. |

The chosen rule bends "never vote in a round that you may have voted in", and it has to. If a round needs this
replica in order to end, the replica must say something in it. A protocol with time-out messages hides the same
thing: the forgetful replica reports a lower lock than it once held. What matters is that the vote is harmless.
Those who have given a round up will never finalize it, and too few remain to do so.

## Counting oneself

A quorum of *other* replicas is proof against `f` liars and a lost disk together. With `f` replicas down there
are only `2f` others, and waiting would stop the board although a quorum is alive. No rule can serve both cases,
since the replica cannot tell `f` dead peers from `f` slow honest ones beside `f` liars. So it waits 500 ms for
the last answer and then counts its own disk. From then on a lost disk is one of the `f` faults, which is the
usual bound. The cost is half a second, and only when exactly a quorum is up.

## A consequence

With this rule a replica's own votes on disk are no longer what keeps it from signing twice. What must be durable
before a vote is the *evidence*: the certificate that let it into the round, and the block that it voted for.
Without the block, a power cut on all replicas leaves a notarized block that nobody has
(`FORGETS_BLOCKS_IT_VOTED_FOR`). The votes are synced too, in the same record.
