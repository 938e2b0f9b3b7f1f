# One log for each election

**Problem.** In 0.2.0 four replicas that restarted on empty folders gave a receipt for an old ballot at position 1 of a new
log (`OneLogTest`, run on 0.2.0: 200 where 503 is right). Ballots and the officer's order named only the election, so the
old order then closed that log, and honest authorities published one member's answers.

| option | why not, or why |
|---|---|
| A start entry in the log | It moves every receipt's position by one, and a version 1 log has no place for it. |
| **A start block in consensus** | Chosen. The chain's first block, empty if need be. The record does not change, so version 1 is protected too. |
| A late-start option of `run`, or a file in the data folder | An option ends up in a unit file, and a file in a backup. |
| **A late-start request to the running process** | Chosen. It lives in memory, and the command first asks every replica and counter for a head with entries. |
| A `joining` field in the heartbeat | Not needed: a joining replica just leaves out the echo that makes its report count. |

A joining replica still counts itself after the recovery grace. Otherwise one wiped replica and f that are down would stop a
board that 0.2.0 kept running. `StartTest` has the case that the mark on disk is for: three empty replicas fetch an old prefix
from a fourth, restart, are even given the late start, and stay unready.

## Added while building

- **Authorities' signatures on a scheduled close name a head too.** With only the deadline signed, the public close entry could be
  replayed into a second log just as the officer's order was. It costs 40 bytes a signer.
- **The minimum turnout counts at the head that the order names**, not where it lands. Otherwise a refused order stays alive, and
  whoever saw it can close the election the moment that the turnout is reached.
- **An order carries a time, and replicas ack it for ten minutes.** That is what lets a report say when voting ended.

The sequencer keeps only the tree's frontier, so it cannot check an old root. Workers check it before they ack, and counters and
both verifiers check it again. A liar who replays the order's certificate into a second log halts the counters; none opens.

## The rule, once

The sequencer, the worker's index and the counter each had a copy of "one ballot a member, one close, then openings". `LogRule` is
now the only one outside the audit. Its answer has three values, and the third is what the workers needed: what can *never* fit is
acked unchecked, and what could fit *later*, such as an inactive spare's ballot, gets no ack. `LogRuleTest` checks on random logs that
*never* stays so.

Not fixed: a version 1 order names no head. [Going back](going-back.md) covers a quorum that is restored from backups.
