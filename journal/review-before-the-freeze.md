# A review before version 3 was frozen

A model that wrote none of the code read the new formats, the changed fault tests and the riskiest fixes. It found three faults, and none needed a change of format:
[B731](bugs/B731.md) and [B732](bugs/B732.md) could publish one paper ballot, and with [B733](bugs/B733.md) a stranger could delay an officer's close.

## Formats

| question | answer | how it is known |
|---|---|---|
| Can paper figures show a group below the minimum? | Not within one signed file, but for B731. Between two files they could: B732. A decision that turns on one paper still shows that much of it. | Tests |
| Can someone count twice? | No. The audit and the second verifier both require ascending indexes that are active and have no ballot. A move revokes the old index. | Reading |
| Are the device check's two holes closed? | The id and index do not come from the suspect device, in the page or at a terminal. A coercer can still be the second device, so the term is off by default, and sealers enforce it. | Reading |
| Can a tested session be cast? | No. A test and a response take the same secrets, under one lock. | 6,000 damaged commits, with and without escrow. `DeviceMarkTest` keeps 60 |
| Does a test prove a cast vote? | No. It opens a session that has no seal. A coercer's program that picks which session to cast gains nothing, since she can drop sessions unseen. | An argument |
| Do all agree on a move between sections? | Yes. Only the board applies the caps, as for revocations. A second registrar still checks the spare's band, which the log no longer does. | Reading |

## Fixes

| change | finding |
|---|---|
| B662, voting before being ready | The bound on rounds in which it may have voted does not depend on commits. 4,000 new seeds passed: 2,500 from 88,000,000 with short stretches, and 1,500 from 88,100,000. So did whole elections 500 to 515. |
| B661, witnesses | The threshold is at least 2, so at least one peer is needed. A liar that changes its run delays only its own notes, once an honest peer has answered. |
| B680, the search | Nothing, by reading. |
| B681, waiting for members | B733. |
| `audit --merge` | Sound if the parts are hers. Its help said so, and its output did not. It now does. |
| `/count` | It gives one authority's secret sums, to that authority's own TLS key alone. It answers before the close too, but four authorities would have to pool those, as they could their keys. The TLS key is in the same file as the seed. |
| `Malformed` | No decoder on these paths was seen to throw a plain `IllegalArgumentException`. The fuzzer takes one for a finding, and signs its mutants of ballots and openings. |

## Changed fault tests

| test | verdict |
|---|---|
| `SimNode.judge` | As strict. Each certificate is verified before it counts, and every vote is still checked. |
| `GreedyLiars`, `SimLinks`, `BoardRun`, `ErrandTest`, `FrozenSequencerTest`, `WatchedNetwork`, `PlantedBug`, the page's closes with `--now` | As strict. |
| `SimFiles`, `SimulatorTest`, `LingeringTest`, `OwnHoldTest` | Stricter. |
| `SessionTest`'s sealer with no replica, and the tests of a move across bands | They held the old rule, and now hold the new one. |
| `ElectionRun` | It now requires that `status` fails when too few counters reach the board. In those spells it no longer compares `status` with her vote. |
| `WholeElectionTest`'s planted fault in `status` | Weaker. It shows that a `status` which never complains is caught, and not that the loss of one check is. |
| `SnapshotGuardTest`, from 20,000 lost frames to 16,000 | The product changed: after 16,384 marks with no answer it drops its sessions, and a new case requires that. |
| `DamagedScratchTest`, deleted | Its files are gone. The tree is in memory, and no test damages that. A member still verifies her receipt. |
| `UnfinishedMembersTest`, `TurnstileTest`, `LevelReceiptsTest` | Their cases are kept, and two are added. |
| `ModuleRulesTest` | It exempts two more classes of the desk. |
| B682 | Honest. It moves only repeats, only in `after_close`, and the first visit's wait still counts. |
| B683 | Honest. The wait is still taken from Cast, and now includes any sealing. But it changed the voter and not the product, so longest waits from before and after it cannot be compared. |

Not read: the speed work in arithmetic, consensus and handshakes, the desk's pages, and the page's twin of B680.
