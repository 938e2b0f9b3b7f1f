# Review of the early seal

The changes from 2f79c06 to 11cccbb1 were model-reviewed, by a model that wrote none of them. It read them against the five promises and [the threat model](../docs/threat-model.md),
and ran only single tests and two scripts. It found no way to break a promise.

## Found

Both faults come from [the purse](her-budget.md). They are described as they stood at 11cccbb1, and c0a619a2 mended both, with tests that failed before it.

| fault | how we knew |
|---|---|
| The page took a read that its purse refused for the board's silence. Past the deadline, one missed hello made it ask for the close and the extension, which takes 8 reads with ten replicas. A full purse allowed 5. It then hid her ballot until its next check, 20 s later | The page's client on a mock network found no answer from ten healthy replicas. With four, as in small test elections, the reads fit. The hiding is by reading |
| An empty purse ignores the end of the grace period, and delays a finished ballot | A scripted member tried at 122, 165, 208 and 252 s. With a ballot made then and a silent sealer, she first posted to a replica 45 s later, and to the fourth after 174 s |

By reading, an authority that is merely 50 ms further away than four others is named as slow for as long as there is no line. Its members then make a second handshake.

## Held, by reading

| question | why it holds |
|---|---|
| Can a ballot leave without Cast, or with other answers? | The errand gives it up at one place, after Cast. Other answers reopen the session and cancel its request, and a place with a seal is her only one |
| Does a second seal leak, as a second ballot can? | The sealer gets only a hiding commitment to her masked shares, and a response that is uniform. The shares first leave her device in the post |
| Is receipt-freeness weaker? | A session's messages hold what they did, and a coercer's program could always respond early |
| What if her review spans a deadline, an extension, a revocation or a restart? | A seal carries no time, so the board judges the post alone. A sealer that has forgotten the seal sends her to the replicas |
| Can a 412 deny a ballot that counts? | One of its f + 1 signers is honest. That one reads the close first, and every ballot was indexed before it. The statement names her and the close |
| Does a board of an earlier release go on? | Only a new vote is refused for the old payload. A notarized old block is still built on and committed, under the old rule, which its own bytes select. Replay and restoring set no limit |
| Can the name of a slow sealer put a slot on standby? | It is only in notes wrapped for that sealer's sessions, and she counts names for each place apart. She never goes without her sealer's own mask |
| Are unhashed tables trusted? | Each block is still hashed at its first use |

## Changed tests

| test | judgement |
|---|---|
| `SimulatorTest`, seed 27,856 | It had stopped testing its fault: without the fetcher's fix, the run was identical. It has no liars, so the ninth is not the cause. `FetcherTest` now holds the rule, and fails without the fix |
| `PeakTest`, 340 rounds to 400 | The limit followed the pace, from 30 ms to 25, which [was chosen](the-boards-cost.md). The run takes 376, and the limit is now 380 |
| `StatusProbeTest` | One exact list had become a prefix of its first line. It is exact again |
| `HomeTest` | As strict, but its check that no ballot is given up before Cast races with the errand. `EarlySealTest` checks that with no threads, and two planted bugs fail it |
| The ninth liar | It changes which lie a seed draws. The 400 seeds and their limits are the same |
| `BatchPaceTest`, `Twin.java`, and the page's relay, election and truthful tests | They follow the new rule or order, and are as exact |
| `RevocationTest`, `NoticeCommandTest`, the independent check | Stricter. The 1,500 members of `backlog-deadline` add load, and no limit changed |

**A pinned seed decays.** Any change of timing gives it another run, and it goes on passing. Seed 20,948 still fails without its fix, but will decay in the same way.

## Not read or not run

- No real board of 0.2.0 or 0.3.0 was stopped in the middle of a round and upgraded.
- The simulator of whole replicas, the crowd simulator, the browsers' scenario, the frozen files' tests, the traces and the built pages were not read.
- The changes to the transport, ML-KEM's keys, `Backoff` and the sealer's posts were only skimmed.
