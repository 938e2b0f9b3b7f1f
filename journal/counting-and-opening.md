# Counting, checkpoints and opening

The feared failures are an authority that double-adds or skips after a restore, and authorities that
open different ballot sets. Two openings that differ by one ballot reveal a share of that ballot.

## Sums of ranges

A count covers a range of log positions, and joins only the range that starts where it ends. Cores,
shards and the checkpoint all produce that one type, so none has its own way of going wrong. Repeated
members are found when ranges join, in one bit per member.

Rejected, on paper: giving each shard a fixed slice of the members and its own checkpoint. Every shard would
then read the whole log, and a dead one would block the opening. Shards that keep nothing can die at
any time, and the counter redoes their ranges.

`RebuildBench`, which `CounterBenchmark` has since replaced, timed a wiped counter with 8 threads on 100,000 ballots of 18 questions, from a mock board over
loopback TLS in the same process, on a busy 32-core AVX-512 machine. The first run made 52,500 ballots a
second and the next three 75,900 to 77,100, at 115 to 134 µs of CPU each, board included. Of the counting
threads' samples, 89% were in ballot verification and 6% in the public sums. At that rate 4.2M ballots
would take about a minute, so one machine was not tuned further. The gain from shards has not been measured.

## Sharing a process with voters

Java's thread priorities do nothing on Linux by default. So the counter limits itself while voting is
open: one range at a time, one more for each 4,096 entries of backlog, and back to one while booth requests
queue for over 10 ms. In a drill at 1,500 ballots a second, an authority spent about 205 µs a ballot
in the booth, 108 µs in its network thread and 85 µs counting. Close to tally took 0.76 s.

The surprise was the compiler: about 11 s of CPU in each process's first 25 s, more than the
booth used in that time. Warming every path before listening would move that cost to each restart,
when voters are waiting. At first only the group back end was warmed, and a restarted server answered after about 2 s.
A server of a large election now rehearses for up to 6 s before it listens (`WarmUp`).

## The checkpoint holds a signed head

A checkpoint with only a size and a root is ambiguous when the board disagrees: the disk may be wrong, or the
board may have forked. With a quorum-signed head inside, a mismatch is evidence. Loading also checks that the secret sums
open the public ones.

The first version showed the saved head to the tracker before asking the board. A test with a checkpoint
from another history then waited for ever, since no replica had that head's tiles. Taking the board's head
first yields the evidence from the board's own tiles.

Two checkpoints a few seconds apart give away this authority's share of the few ballots between them.
So the file is encrypted under a key from the mask seed. Erasing the keys deletes it, and makes every backup of it unreadable.
Up to 0.3.0 it was in the clear, and the saved head was not shown to others until the board had confirmed it: see [going back](going-back.md).

## Heads that cannot be compared

Another authority may show a larger quorum-signed head whose tiles no replica serves. That is not yet
evidence, but opening would be a guess. The counter waits, and remembers the head even if that
authority dies. A lying authority cannot use this to stall the count, because it cannot make a quorum sign
a head that honest replicas lack. Dead or stalling ones cost one second.

One gap remains. An authority that opened on one branch of a fork, was then wiped, and can reach
nobody on that branch has nothing left to tell it so. With three others on each branch, both tallies then
appear though no authority lied. We found no sound, cheap fix. These were weighed on paper:

| option | why not |
|---|---|
| Note the opened head beside the key file | Lost with the machine, absent from a backup made before the election, and the service cannot write there |
| Never open from a folder that is younger than the close | Sound only if no old folder is ever restored, and a key backup would no longer bring back the fourth authority |
| After a wipe, wait to hear from n - t + 1 other authorities | With only t left it waits for ever. It would give up the count in a case that is promised, to protect one that is not |
| Blind each opening to its head | Shares on one head still give that tally, so two heads give two |

The authority's view is the same as if it had never opened and the others were dead, and there it must open. So
the defence is the number of replicas, and the threat model gives the exact conditions.

## Knowing that the opening landed

Replies to the post are ignored. The counter follows the log anyway, so it posts until it reads its own
opening under a certified head, which is what a receipt would prove. The same check stops a wiped authority from posting again.
Signatures are randomised and the board logs only a few openings per authority, so the signed
bytes are saved and reposted unchanged after a restart.
