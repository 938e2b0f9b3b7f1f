# Simplex, with leaders skipped early

## The problem

The board orders batch certificates among 4 to 10 replicas, of which a third may lie. The 99th
percentile wait must stay within 250 ms, and within 1 s just after a leader crashes. The election is
idle for most of 48 hours. No engine on Maven Central keeps durable votes, so one had to be written.

## Which protocol

Only Simplex was built. The other two were judged on paper, and no figure here is theirs.

| protocol | for | against |
|---|---|---|
| Tendermint | Long in use. | Three timers and a lock. A new leader may have to wait out a timer to learn the lock. |
| Jolteon | Fewer messages a round. | A block commits only when its child is certified, so a lone ballot needs two good leaders in a row. |
| Simplex | One timer, no lock, and a block commits in its own round. A replica may give up at any time without harm to safety. | Every vote goes to every replica. Finalize and nullify exclude each other, which complicates [restarts](restart-recovery.md). |

"May give up at any time" decided it. Every guess about leaders then lives in one class, `Pacemaker`,
which cannot break safety. At 10 replicas, all-to-all votes are 9 small messages a step.

Leaders rotate every round. That is the whole defence against censorship: certificates go to every
sequencer, and the next honest leader orders what a censor left out.

## Skipping leaders

Plain Simplex waits a full time-out for a dead leader at each of its turns. Both variants ran in the
simulator: 10 replicas, 50 ballots a second for 60 s, three neighbouring leaders faulty from the first
second. In the plain variant `Pacemaker.deadline` always returns the full time-out. Times are simulated
milliseconds from submission to a certified head, with no CPU or disk cost.

| leaders | one-way delay | plain: p50 / p99 / max | skipping: p50 / p99 / max |
|---|---|---|---|
| healthy | 1 ms | 8 / 10 / 11 | 8 / 10 / 11 |
| three dead | 1 ms | 558 / 1,218 / 1,221 | 11 / 18 / 519 |
| three talk and never propose | 1 ms | 553 / 1,213 / 1,215 | 9 / 771 / 1,212 |
| healthy | 30 ms | 179 / 213 / 214 | 179 / 213 / 214 |
| three dead | 30 ms | 632 / 1,486 / 1,511 | 189 / 311 / 780 |
| three talk and never propose | 30 ms | 639 / 1,484 / 1,505 | 191 / 1,063 / 1,477 |

## Time-outs: two wrong guesses

The first version passed over any leader that wasted two turns, and reset the time-out at each commit.
With 1.5 s of delay every leader wasted its turns, all were passed over, and a ballot was not certified
within 60 s. Now more than `f` time-outs without a commit clear every leader's name.

It then took 31 s a ballot, and never improved. The time-out learned only from blocks with a payload, and
the rounds that finally succeeded were empty. It now learns from the wait between any proposal and its
notarization, which a slow leader cannot stretch. The first ballot takes 17 s and later ones 6 to 7.5 s,
which is four or five message delays.

## Pace

Each round costs every replica three syncs, three signatures and three batched checks. `SequencerBenchmark`
ran 10 sequencers in one process, with real signatures and files and no network, at 1,000 certificates of
9 items a second. The 32-core machine was shared, at a load average of 66 to 85, so the tails are noisy.
One run each.

| pace | rounds/s | cores a sequencer | wait p50 | p99 |
|---|---|---|---|---|
| 0 ms | 236 | 0.29 | 13 ms | 34 ms |
| 5 ms | 120 | 0.21 | 17 ms | 85 ms |
| 10 ms | 77 | 0.15 | 20 ms | 47 ms |
| 25 ms | 35 | 0.11 | 32 ms | 73 ms |
| 50 ms | 18 | 0.07 | 58 ms | 101 ms |

10 ms halves the cost for 7 ms of wait. The benchmark leaves out the network's cost per message, which
grows with rounds too, so a deployment that is short of cores should raise the pace.

## Checking signatures late, and never hunting for a bad one

The link names a vote's sender, so votes are counted unchecked and verified as one batch when they make a
quorum. Proposals need no signature at all. Gossiped certificates wait up to half a pace and are checked
together.

The first version bisected a failed batch to find the bad acks. One liar could then stall the sequencer's
only thread: 2,000 forged certificates, about a megabyte, took 1,050 to 1,860 ms over three runs. An honest
peer passes on only what it has checked, so now one forgery condemns all that its sender gossiped. One check
of the same input takes 34 to 83 ms, it is made twice, and the sender is then ignored for 10 s.

## What was not needed

- **A set of committed digests.** A batch that has been applied would add nothing if applied again, so
  "would this add an entry?" replaces it, at a bit per member.
- **Snapshots.** With 4.2M entries in batches of 105 (a 164 MB chain), a warm process replayed its files and
  had a certified head in 0.76 s, and fetched everything from an empty disk in 1.57 s. Small batches make the
  chain larger: at 6 items and 10 replicas it takes 113 bytes an entry, against 39 here.
