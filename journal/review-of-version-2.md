# A review of version 2

> This is a review of 0.3.0. The queue, the passes and `/ready`, which some of its fixes changed, have been replaced by [the line](../docs/spec/casting.md). That has [its own review](review-of-the-line.md).

A model that wrote none of the code read the changes since 0.2.0 (f9da2a5) against the rules that they were meant to keep. It looked for
lost ballots, wrong tallies, leaked votes, receipts for a coercer, and ways for `f` replicas or three authorities to
stop a member. So this is model-reviewed, and no person has audited it. The faults below were found by reading, and
their times are worked out from the constants, not measured.

## Faults

| fault | the sequence | what became of it |
|---|---|---|
| A member could vote twice | The registrar adds her, restores an older copy of the register, and adds her again. The old copy does not know her, so she gets a second live code. | Fixed. Every command notices spares that the board has activated and the register has not given out. `roll add` then refuses, unless told that she is another person. `WhileVotingTest` |
| Two members could get one code | An amendment that adds a member names only the spare. With an old register, and `f` liars plus one lagging replica hiding the activation, the same entry is signed again and gets the first one's receipt. | Fixed. A replica answers `/credentials` only once a quorum shows it to be up to date. `OneLogTest` |
| One sealer could cost a late member her vote | It says "queued" four times at `/ready` and four times at `/open`: 42 s in which she was never overdue and had no pass. The grace period then refused her everywhere. | Fixed in both clients. Turns count for the whole attempt, and she hedges after 3 s once she has cast or the close is near. `HomeTest`, `relay.test.ts` |
| One sealer could restart her for minutes | It answers each `/ready` with a notice of one more server, and each sent her back to choose again: 255 times in Java, and thousands in the page, which did not check a notice's limits. | Fixed in both clients. She chooses again once a round, and the page checks the limits. `SuspicionsTest`, `relay.test.ts` |
| Three liars and two one-way links could stop everyone | A server refused all voters while `t` peers reported it. The liars report every server, and the bad links add the fourth report for each honest one. | Fixed. A reported server still takes one voter in ten. `RelayTest` |
| Three authorities could slow an honest one | Frames carry no member's signature. Each liar could keep 256 masks waiting, enough together to make a small server shed opens. | Narrowed to 100 each. The effect was not measured, before or after. |
| The terminal told a revoked member only at Cast | It ignored a proven refusal that came through the sealer. | Fixed. |

The invented queue and the endless servers are one mistake: a new reason for a client to wait or start again, which a liar can invent, with no bound
on how often. Any further such reason needs a count for each sealer.

The cure for the queue has a price. An authority that has turned anyone away in the last 45 s takes opens without a
pass during the grace period, so under overload a member who arrives just after the deadline can still vote.

## Rules that held, but that no test guarded

Each rule was broken on purpose, and the new test was seen to fail.

| rule | why nothing noticed | test |
|---|---|---|
| An ack for storing cannot pass as an ack for verifying | The simulator has fake keys, and no test asked a real worker only to store. | `StoredAckTest` |
| A worker that only stores still refuses an inactive credential, an early close and a forged amendment | The same. | `StoredAckTest` |
| Reports of silence count in the first round only | Two other defences also save her in the test of three liars and a bad link. It passed with the rule deleted. | `RelayLiesTest` |

## Why the rest was found sound

- **`f + 1` verifiers are enough.** The design had `2f + 1`, so that any quorum of acks holds an honest verifier.
  The code signs "verified" and "stored" under different labels, and a certificate needs `f + 1` of the first, which
  gives the same. A verifier skips a proof only if it checked that leaf hash before, or if its log has decided that
  credential for good.
- **A counter skips only what its replica checked.** A worker vouches for a position only if it verified that leaf
  hash and the log took that very entry. The counter matches the hashes against the entries that it fetched.
- **The sealer cannot read or forge a wrapped note.** It can ask for masks in her session under a key of its own, but
  they have other serials. A coercer who supplies her key must decrypt for her during the session, which the threat
  model excludes.
- **The log's rule, the audit and the second verifier agree** on amendments, extensions and closes. Java, the page and
  the second verifier agree on the standby point, the slack weights and the decisions.

## Tests that changed

Every test that was changed or deleted between 0.2.0 and 94bc7d3 was compared with its old form; of their helpers,
only the simulator's and the page's slot reader were. No
workload, seed or limit of a fault test was loosened. These had become weaker:

| test | what it lost | now |
|---|---|---|
| the page's checks of standby slots | they also passed a clear slot, whose shares are public | strict again |
| `ClosingOrderTest` | it failed before it reached the under-signed receipt | strict again |
| `SetUpTest` | another election's version 1 close was refused by its tag, and not by its id | strict again |
| `StalledClientTest` | an exact count of streams became a limit of 5 s, against 7 s with the fault | it compares CPU time to end the streams with that to send them; not run here with the fault |
| `CastingServerTest` | an open that is replayed after its session has ended is no longer refused | by design: it ends no later session of hers |
| `OutageTest` | the cap on waiting for a sealer | by design: an overdue sealer is raced, and not dropped |

`WaitingLineTest` is new in this version. Its bound on refusals went from 2.2 to 4 a member when the longest turn went
from 30 s to 5 s.

A second model, which also wrote none of the code, read the tests that changed from 94bc7d3 to eff506c, and the simulator's
`Chaos` and `SimNode` since 0.2.0. One test lost something: `WarmUpTest` now verifies the warm-up's ballots, which it did not, but no
longer calls `WarmUp.run`, so the lab's loop and `LoopbackExercise` have no test of their own. One test of `AuditTest` went with the
listener that it tested. The suite's new schedule still selects every test class. Later changes, up to 919308d, drop only the
checks of two deleted methods of `Scalar`. The renaming in 2b2971a was not read: a comparison by words found no assertion or number removed.

`Chaos` keeps its limits and faults, and adds late senders, silent workers and false ballots. Its ballots now pass the workers' real code,
and 100,000 seeds still log about as many entries, 13.1M against 13.2M. `SimNode` has two more checks, and looks away in one case: at a turn
that sent only proposals before its disk failed. That is sound, since a real sequencer publishes nothing of such a turn, and the
proposals are still judged. Random runs are too short to exchange a stretch, so only scripted ones cover that.

## Not covered

- The transport, storage and repair, restoring, mail, member lists and set-up over the network. Only their changed
  tests were read.
- The clients' pacing under overload, beyond what a liar can make of it.
- Consensus itself, the forger and the coercer's programs, and the group arithmetic.
- The specification was not compared with the code byte by byte.
- The cures were read, and their tests were not run again for this review. No drill, browser or load was run.
  Apart from the three rules above, whether a test would fail was judged by reading.
- Logs that are started twice or restored from backups. A certificate for a ballot that one log had decided is not
  backed by a verification, so a liar could replay it in the other and halt its counters. That was so in 0.2.0 too.
