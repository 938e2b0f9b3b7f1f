# Three pads in a standby slot

## The problem

A standby mask came from the member's code and the authority's key alone, so it was the same in every ballot
that she made. With three authorities down, two ballots from two devices had three masks in common. Their
difference gave three shares of the difference of her answers, and any one authority held the fourth.
`SecondBallotTest` does this on a version 1 election, and reads each changed answer.

## Options

| option | why not, or why |
|---|---|
| Only make clients more careful | Two devices cannot see each other, and a lying replica keeps what it is sent. It is what version 1 elections get. |
| Mix the session into the mask | The table could no longer commit to it. An authority's opening could then be wrong with nobody to blame. |
| Let the voter pick among several table entries | Two devices can pick alike, and her choice is a channel for a coercer's program. |
| A polynomial of committed pads, at a point from the fresh slots' serials | Chosen. The commitment stays public and homomorphic, and she adds nothing to the point. |

Each pad protects one more ballot. Three is the most that keeps a standby slot, at 97 bytes, below a fresh one's
113, so no limit on a ballot's size changed. The table holds a hash of the three, and stays 32 bytes a member.

The point is new only if an honest authority's slot is fresh. So version 2 allows `min(t - 1, n - t)` other
slots. That changes nothing for 2 of 3, 3 of 5 or 4 of 7. With 3 of 4, one authority may be away and not two.

## Cost

Nobody computes a slot's `C_j` alone. Its three terms join the batch's multi-scalar multiplication, once to verify
and, at counters and auditors, once more to add up. A ballot with every slot fresh does not even hash the point.

Set-up pays for it. An authority's table for 500,000 members took 27 s of CPU against 17 s, and 9.1 s against 5.5 s on four
cores (`scripts/measure-set-up 500000`, one run each on a busy machine). The three pads share one
Diffie-Hellman multiplication.

Version 1 is the same code with one pad, so there is no second path to keep right.
