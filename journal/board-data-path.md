# How ballots reach the log

Ten replicas must each verify and store 9,000 ballots a second, 20 MB/s, while up to three lie. The
board spreads batches apart from ordering them. These are the first choices made within that. [Who verifies](who-verifies.md) and
[when batches leave](batch-size-against-wait.md) have changed since.

## What proves that a batch is safe

A worker closes a batch every 10 ms, so the board makes about 1,000 certificates a second, each with
seven signatures that every sequencer must check.

| option | cost for each sequencer | verdict |
|---|---|---|
| Ed25519 acks | 7,000 checks a second at 66 µs: 0.46 core, on paper | Grows with every worker added. |
| No certificates: vote only for blocks whose batches one holds | none, on paper | A missing batch is then fetched in the middle of a round, and a dead worker stops its replica voting. Not built. |
| **Schnorr acks, checked in batches** | 0.05 core, in a profile at 9,000/s | Chosen. It is the code that ballots need anyway. |

A certificate carries its batch's header, 37 bytes or so a ballot. So the tree is a function of the
blocks alone: a sequencer never waits for data, and catching up is fetching blocks. The close entry
and openings travel as batches too. A worker acks a close entry only by its own clock or the officer's
order, so "a quorum of clocks" needed no code in consensus.

## What a worker keeps

This was release 0.2.0. [Settled history](settled-history.md) says what changed, and why.

Only batches. The tree, the members' positions and each entry's batch are rebuilt from the sequencer at
every start, so no two files can disagree after a crash. Each run writes a new file and indexes the
old ones in the background. That removed truncating torn tails, and a restart does not wait for 9 GB
to be read. A batch is checked against its digest at every read, so rot is only a cache miss.

## Wrong guesses

- **"A lying replica can only waste a bounded queue."** The queue was bounded and the disk was not. The
  independent check sent batches of one logged ballot, and an honest store grew by 294 MiB in 8 s. Now a
  replica earns storage only with entries that reach the log; the same test stores 67 MiB, honest load
  included. Refusing batches of decided entries would not have been enough: a liar can hold back
  valid ballots and repeat those.
- **"A worker that can answer is healthy."** A wiped one reads from its peers at once, and said so with
  1.65 of 4.81 MB on its disk. Replacing disks in turn on that signal could have lost ballots. It still
  serves at once, but is not healthy until it has stored everything.
- **"A deep queue is harmless if it is bounded."** Each worker took 8,192 unordered ballots. At three
  times the peak that was about 7 s of work, past every time-out:

  | `kestrel-burst`, one run each | receipts a second while behind | hedged posts | longest wait | backlog gone after |
  |---|---|---|---|---|
  | 8,192 a worker, 15 ms pace | 2,861 to 29,114 | 353,943 | 37.0 s | 29 s |
  | 1,024 a worker, 10 ms pace, and a retry budget in the client | 9,650 to 19,138 | 10,712 | 23.9 s | 14 s |

  The changes were made together, so their shares are unknown.
- **"Skew over booths is the replicas' problem."** The hottest replica got a third of all ballots and
  sent each to nine peers. Its receipts took 230 to 350 ms against 130 to 160 elsewhere. Shedding at the
  replica would cap the board whenever voters can reach only a few, so the client yields its preference
  instead. The hottest now takes about 17%.
- **"One event loop is enough for a small replica."** After a power cut, retries from waiting voters shared
  it with consensus. Peers now have loops of their own.

## Floods of bad ballots

Blocking a connection would punish a whole booth for one bad ballot in a thousand, and blocking a member
would let anyone silence her. So a connection has an allowance of unverified ballots that valid ones
raise and invalid ones cut. Without allowance it shares one slow lane. A test posts 5,000 bad ballots at
once and checks how few were verified.
