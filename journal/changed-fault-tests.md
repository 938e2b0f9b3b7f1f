# Were the changed fault tests still strict enough?

A fault test may change only to one as strict as its promise needs. These verdicts are model-reviewed, by a model that made none of the changes.
It read each commit. Where a row gives a run or a planted fault, it ran that too. The last section reviews its own changes.

## From release 0.5.0 to `7191dd6e`

| test | commit | change | verdict |
|---|---|---|---|
| `truthful.test.ts` | `7191dd6e` | Reloads until the extension shows | **Weaker, and hid a bug. Put back:** one load must show it, though the server lags. |
| `LevelReceiptsTest` | `5333a4f1` | 0.95 of the best rate became 0.9 | **Weaker. Put back,** and it fails at 0.91: [B1000](bugs/B1000.md). The first 10 s are [B671](bugs/B671.md)'s. |
| `FrozenRegistrarTest` | `bdf6db22` | The test leaves a stamp itself | **Weaker:** it passed with the register's own `announce` taken out. **Put back:** it keeps the register's stamp, and fails with that fault. |
| `ErrandTest` | `387121a8` | Proves a line before she is called back | **Narrower. Put back** as `norCanOneThatHasNotProvedItsLine`. A planted early return fails it, and one older test too. |
| `WhoIsMeantTest` | `bdf6db22` | Lost the cases of guessing | Stands: a list with a vague heading is now refused whole. The row with no name and another member's address is among those cases again. |
| `CorrectedAddressTest` | `bdf6db22` | The same | Stands. An edited row is refused before any mail, so there are no two addresses to choose from. |
| `WhileVotingTest` | `bdf6db22` | A dropped row for a torn line | Stands. That is what a lost transaction leaves. |
| `truthful.test.ts` | `cfc23ea9` | Fails `/health` too | Stands. Hiding replicas from one browser stops no ballot. |
| `DetectorTest` | `863b2e48` | 200 ms became 550 | Stands. That is one retry and one tick. 200 fails under the earlier rule too, which never probed such a server. |
| `BatchCertifierTest` | `d2471217` | One silent verifier: 65 ms became 170 | Stands. The case came and went with the spare verifier, and nothing promises 65 ms. |
| `BatchCertifierTest` | `52138db6` | A slow verifier's share: 0.55 became 0.85 | Stands. [The rule](../docs/spec/board-api.md) gives 60/72, and equal shares are outside the bound. |
| `OrElseTest` | `433801e5` | Slow authorities may go into escrow | Stands. A sealer lingers 250 ms by the specification, and still no healthy one may go. |
| `OrElseTest`, `ShortPauseTest` | `562c02ff` | Some cases are for version 2 alone | Stands. Their limits are unchanged, and version 3 has its own for liars and pauses. |
| `LingeringTest` | `022a6f30` | Escrow is free | Stands, since the case with its cost is kept as [B592](bugs/B592.md). |
| `PlantedLoopsTest` | `eab5bc05` | Version 3 gets version 2's speeds | Stands. With its own speeds the product gives 0.79 of capacity and no escrow. Only the test's variant that accepts every connection fails there, at 0.33. |
| `SimChecker` | `8865c387` | Allows a second proposal on another parent | Stands. Safety rests on votes, whose checks are unchanged. Old seeds no longer replay their bugs. |
| `CutOffTest` | `04871164` | Five tests became three | Stands. They tested words that nothing reads. `ProbeTest` has cuts on a real board, but no test here joins the two. |
| `PlacesTest`, `HeldUpTest` | `387121a8` | A proven line; more carriers | Stands. `HedgingTest` has unproven lines, and `HeldUpTest` asks more in the same time. |
| `ClosingTest` | `ebb1572d` | No replayed or foreign hold | Stands. `OwnHoldTest` refuses another authority's, and a late one. |
| `changes.test.ts` | `28d469d4` | Her clock is set before she arrives | Stands. A jump of days must hide an open ballot. |
| `ExtendingTest` | `bb732532` | B69's expected failure went | Stands. New elections refuse that threshold, and no protocol helps old ones. |
| `LostReceiptTest` | `bb732532` | B134's went | Stands. No board can know that its last answer arrived. She must be able to fetch the receipt. |
| `Closings.deadline` | `67cd5b58` | Restarts in turn, then waits for four | Stricter. |
| `ModuleRulesTest` | `2ceaa572` | Exempts `GatheredEvidence` | Stands. The rule excepts waits that last as long as a member likes, as `TerminalVote`'s. |

## Since then

Changes that only follow a new name or signature are left out.

| test | change | verdict |
|---|---|---|
| `PeakTest` (`010e923c`) | Two cases are expected to fail | Stands as [B811](bugs/B811.md). Limit and seed are unchanged, and any other figure fails. |
| `SimulatorTest`, `WholeElectionTest`, `ElectionRun`, `SlowDiskRun` (`010e923c`) | B752's mark went; one check is planted out, not all; more assertions | Stricter. |
| `Script`, `PlantedBug` (`010e923c`) | Follow the roll calls | As strict. |
| `RestoredRollTest` (`9162498e`) | Logs an entry before the restart | As strict. The revocation is still lost and reported. |
| `relay.test.ts`, and endless waits (`9162498e`) | Closes once; waits have limits | As strict. |
| `SlowSealerTest`, `BatchCertifierTest` | B751's and B760's marks went | Stricter. |
| `LineTest` | The member at the gate is early, not late | As strict. Holding her as late was B955, and the assertions are the same. |
| `hours.test.ts` | Counts awaited replicas, not requests | As strict. |
| `RestoredRollTest` | Replicas run on empty folders; lists are compared by their amendments | Stands. A list now holds the replicas' marks, and a new case refuses one without. |
| `DeadlineTest`, `CloseAssemblyTest`, `LaterDeadlinesTest` | A withdrawal needs a waiver; a lost hold keeps the close back | Stricter about an early close. Each still ends with the close. |
| `WaitForMembersTest` | An idle close takes 12 s, not 1, and 60 s with three silent | Stands. It is a fix's cost, and the bound of five minutes is kept. |
| `PaperPrivacyTest` | Six tests of stand-ins went | Stands. The function no longer gets the papers, and `StandInVotesTest` checks its decisions. |
| `PaperCountTest`, `PaperAuditTest` | A replaced code's envelope is not set aside | Stands, since that was the bug. The audit still refuses a revoked one. |
| `slips.test.ts`, `device-check.test.ts` | Only a receipt outlasts a change of language; the lie is encrypted | As strict. |
| `FrozenRegistrarTest` | Writes format 5 | As strict. It still opens formats 1 to 4. |

## Tests that could fail by chance, or could hardly fail

| test | what was done |
|---|---|
| `HandshakeQueueTest` | It owns the clock. With a share of a half planted, on busy cores, the old form passed 3 of 3 runs and the new one failed 3 of 3. |
| `DeadlineTest`'s sleeps | It waits for the workers' ticks and for their entries, or for the post's answer. It fails with each of three planted faults: a close that counts though taken back, one before the deadline, and one that overtakes an extension. |
| `FullQueueTest` | The member dials without end, and her real limit is asserted apart. |
| `RestoredRollTest` | `roll export` makes its connections before it gives a quorum 3 s to answer. A board that stalls for those 3 s is still taken for stopped, and the list's marks guard that. |
| `Cli` | A command's output holds only what its own threads wrote (`CapturedOutputTest`). |
| `GroupTest`, `SpareCpuTest` | The first runs on AVX2 too. The second says that it is skipped at niceness 19, where no thread can be nicer. |
| `LaterDeadlinesTest` | Unchanged. It waits for more rounds after its sleep, and fails with its fault planted. |
| `HttpNetworkTest`, `DeadlineTest`'s 4 s | Unchanged. Each sleep is a least time, the port is on an address of its own, and the request for health is repeated after a 503. |
| `TerminalTest`, `NoticeCommandTest` | Their limits of 30 to 60 s are unchanged, and still on the wall clock. On busy cores the terminal's two cases took at most 20 s of 45, and 9 of 60. |
| `OrElseTest.tenMinutes…` | Unchanged, and its seed fixes its result. Of 16 seeds, two give 74 connections in its first case, where it allows 73. The specification says about 73. The cause was [B1520](bugs/B1520.md). |

## A second review

These verdicts are model-reviewed too, by another model that made none of the changes. They are by reading alone: it ran nothing.

| test | verdict |
|---|---|
| `DeadlineTest.assertStaysOpenPastTheDeadline` | Was slightly weaker on an idle machine: a tick reads the clock two or three times, so 40 readings took 1.3 to 1.9 s, where it had slept 2 s. **Mended:** it waits for 64. |
| `DeadlineTest`'s other waits | Stricter. They wait for the decision itself. |
| `ErrandTest` | Was narrower than the first form: the unproven line's case showed only that she is not back early. **Mended:** it also asserts that she comes back. |
| `DamagedDiskTest` | Was slightly weaker: the replica and the authority could be caught up in turn. **Mended:** one wait needs both in the same pass. |
| `LaterDeadlinesTest` | Stricter about an early close, and what it gave up is [B121](bugs/B121.md). The case had lost the replay of the withdrawn signature. **Mended:** it posts it again, restarts, and asserts that nothing holds the close. |
| `HandshakeQueueTest`, `FullQueueTest` | As strict. The bounds are the same, and the second still dials in the real manner. |
| `LevelReceiptsTest`, `WhoIsMeantTest`, `FrozenRegistrarTest`, `GroupTest` | Stricter. |
| `SpareCpuTest` | As strict. It is skipped only where it could show nothing. |
| `RestoredRollTest` | The order in `roll export` is safe, since earlier marks can only make a restore refuse more. That change came with no test of its own. |
| `Cli` | Stands. It would miss what a command wrote from a thread that is older than the command. |
| The other waits that got a limit | As strict. Their conditions and their checks for crashes are kept. |
| `LineTest` | As strict: one member still waits at the gate and one for masks. Its clock stands while frames are at work, so a busy machine does not look like an outage. |
| `hours.test.ts` | Stricter. Ten requests to fewer than ten replicas no longer pass. |
| `BatchCertifierTest` | As strict. The older case ends at 1.5 s, before the first of the new time-outs. |
| `CloseAssemblyTest` | Stands. The operator now withdraws first, and the assertions are the same. |
| `OpenPostsTest`, `ScriptedRelay`, `Certified` | As strict. The seed, the delays and the answers are the same. |

## From `357b0ed0` on

These verdicts are model-reviewed, by a model that made none of the changes. They are by reading, except where a row gives a planted fault. It ran what it put back.

| test | change | verdict |
|---|---|---|
| `device-check.test.ts`, lying devices | They fail only once she answers "No, I did not" | **Looser, as the rule is** ([B1100](bugs/B1100.md)). A second mark used to fail by itself. The checker still stops, and only her own press goes on, but a member who is talked into a yes lets a liar escape a test. |
| The same, another's index | The accomplice's link bears her index | Stricter. The checker compares a link's index and never uses it. **Added:** a disclosure before she chose to test fails. |
| `EscrowRuleTest` | Five notes for four | Right for [B1063](bugs/B1063.md). But two cases of leaving a sealer kept four notes, for which she may now leave anyway, and none noticed a commit. It passed with the check for a liar's note taken out. **Mended:** both fail with their checks out. |
| `BatchCertifierTest` | B1066's case went | Its time-outs no longer happen. **Weaker:** its successors tested the beats apart from the worker. **Put back** in `AckBeatsTest`, on a real board. No test counts verifications behind a queue of 5 s. |
| `RegistrarModelTest` | Two more acts | Its seeds then played other stories. **Put back:** each seed plays with 12 acts and with 14. |
| `HelpDeskTest` | An old copy refuses by itself | **Weaker:** it no longer read the words for a revocation that the board refuses. **Put back** in `WithdrawnRequestTest`. `RevocationTest` has the real board's refusal. |
| `OpenRegistrarBugsTest` | Became four classes | The revocation after a refused move was lost. **Put back** in that same case. The other eight have successors. |
| `sections.test.ts` | Possible groups | **Weaker:** the group of negative weight now had a wrong total too. **Mended.** |
| `paper.test.ts` | B1042's case raises each byte by 100 | Wider, but coarser. **Put back:** ten votes from two papers. |
| The crowd's `Costs` | Escrow costs half as much | Stands, though it eases every run with escrow. Three slots cost 365 µs there and a mask 115. [Measured](arithmetic-near-its-floor.md), they are 300 and 114 on the Xeon, and 591 and 195 on the EPYC. See [B592](bugs/B592.md). |
| `SessionTest` | B690's mark went | Stricter: the answer must come after the peers', and be 404 for an old copy. |
| `SocketsTest` | Either of two copies may win | Stands. Just one is served, and no connection is trusted without the peers. |
| `EscrowTest`, `relay.test.ts` | Wait until the three are named; a second sealer | Stands, since one sealer's word was the bug. A new case bounds the time before that at two opens, for paused authorities and in Java only. |
| `WithheldMasksTest`, `SlowUplinkTest` | More cases | Stricter. An upload of 5 s has 15 s, and had 60. |
| `DeadWorkerTest` | A start frees its reserve, not batches | Stands, and asks for an amount. Neither form fills a disk. |
| `SimJdk` | A pending file is known by its caller | Stricter. More files can be torn. |
| `ModuleRulesTest` | Exempts `DiskReserve` | Stands. Nothing reads that file. |
| `WalkThroughTest` | Another member's check stops at the mark | Stands. `TwoDevices` still gets "another ballot". |
| The traces | Made again | Stands. They show only that the page and Java agree. |
| `WaitForMembersTest` | 108 s became 48; 30 servers became 100 | Stands. `LongestSearchTest` holds her real search to the shorter time, and the case of 30 is kept. |
| `ClosingTest`, `LostChangesTest`, `ExtendingTest` | Also lose the new files | As strict. The loss is still of everything. |
| `LaterDeadlinesTest`, `SavedSumsTest`, `RestoredRollTest`, `WitnessTest`, `alerts-test.yml` | More cases | Stricter. |
| `OneOwnerTest`, `RegisterBackupTest` | Backups are detached; a request is withdrawn, not a bar | Stands. The copies stay as old as they were, and the bar was B918. B1012's very case still fails, as [B1200](bugs/B1200.md). |
| `LateCodesTest`, `NewIdTest`, `OneCodeEachTest`, `WhileVotingTest`, `FrozenRegistrarTest` | More refusals; a note is read later | As strict, or stricter. |
| `DeskPagesTest` | Four links for three | Stands as [B1013](bugs/B1013.md)'s cost. |
| `DeskDraftTest`, `DeskPrepareTest`, `NodeCommandTest`, `CensusTest`, `StatusProbeTest` | Marks went | Stricter. |
| `locks.test.ts`, `profiles.test.ts` | One more press | As strict. The new screen must lock too. |
| The four mends of `f724a927` | | Each does what the second review asked. |
| `PaperCountTest`, `EnvelopeOwnersTest`, `PaperAuditTest` (`ec61f719`) | B1048 to B1050 | Stands. The frozen codes are unchanged, B937's case runs on the new ones, and the envelope that no longer counts was B1049's leak. |

### What that review left out

These verdicts and the next section's are model-reviewed, by a model that made none of the changes. They are by reading, except where a row gives a planted fault or a figure. Nobody else has checked its own mends. It ran them, except that of `relay.test.ts`.

| test | verdict |
|---|---|
| `LargestBallotsTest`, `ConnectionLifeTest`, `ElectionRepairTest`, `CoordinatorTest`, `ForkTest` | As strict. Endless waits got limits of 2 or 15 minutes, with the same conditions. Two have a new case. |
| `RoundsTest` | Stricter. The old cases have requests of no bytes, so the count still bounds them. |
| `browsers.test.ts`, `next-person.test.ts` | Helpers moved. The search of a profile now unpacks files too. |
| The mend of `EscrowRuleTest` | Holds. Two cases still fail with the two checks taken out, after B1271's fix. |
| That of `RegistrarModelTest` | Holds. With 12 acts a seed makes its former draws. |
| That of `AckBeatsTest` | Holds, and its waits have limits. It shows that beats are sent and listened for, and still counts no verifications. |
| Those of `WithdrawnRequestTest`, `device-check.test.ts`, `paper.test.ts` and `sections.test.ts` | Each does what its row says. |
| `HomeTest`, `DetectorTest`, `MailTroubleTest`, `RelayTroubleTest`, `SentLogLockTest`, `tabs.test.ts` | Stricter: more cases, or fewer marks. |

## From `180e2c86` on

| test | change | verdict |
|---|---|---|
| `LingerRuleTest` | Peers name the absent | **Weaker:** notes that name nobody wait anyway, so it passed with a linger 150 ms too short. Two liars no longer had a case in which they wrong one sealer alone. **Mended:** it fails with that fault, and those cases allow the 250 ms more that [B1271](bugs/B1271.md) costs. |
| `OrElseTest` | No honest slot in escrow; 9 fetches for 7 members, not 0 | Stricter about slots. **Weaker** about fetches: nine cases make none, five at most 42 for 1,000 members, and three 422 to 881. **Mended:** each group has its own bound. |
| `relay.test.ts` | No slot in escrow | Stricter, but it raced the linger. **Mended:** an authority that was really late may be escrowed, as before. |
| `WithheldMasksTest`, `EscrowTest`, `EscrowRuleTest` | Helpers for a second sealer | Stricter. Each bounds the helpers, or names the fetch. |
| The traces | Made again, with witnesses | Stands. |
| `PlantedBug`, `TestBoard`, `OwnHoldTest`, the fuzz targets | Follow new names and formats | As strict. |
| `PeakTest` | One mark went, and the other expects 50 ms, not 49 | Stands. Limit and seed are unchanged. The case that passes is no fix of [B811](bugs/B811.md). |
| `StatusProbeTest` | B1422's case asks with `--all-up` | It now asserts the opposite of plain `status`. Stands, since one liar must not fail that. |
| `OldCopyTest`, `MemoryBoard` | B1429's mark went | **Narrower:** the board now says of every loss that it was a restore. A loss with none still gives two members one code. **Put back,** as an expected failure of [B1540](bugs/B1540.md). |
| `LatestBackupTest` | A change is refused without the backup | Stricter, but it lost a backup that is in use, and one that is behind. **Put back.** |
| `HelpDeskTest` | The backup stays, and its note goes | Stands. The copy is as old, and still learns from the board alone. |
| `MemberRowTest`, `CancelledLettersTest` | A refused move keeps her whole address; a refusal went | Stands. Each had asserted a bug. |
| `device-check.test.ts`, `TerminalCheckerTest` | A dropped mark fails with no question | Stricter. |
| `thumbnails.test.ts` | The real page, and a search for its paint | Stands, with its control. It looks once for each address, where it looked repeatedly. The case of Ctrl+Tab races the page's 10 s for its worker, and says so if it loses. |
| `RestoredRollTest`, `RelayTroubleTest`, `MailTroubleTest`, `SectionTablesTest`, `DeskPrepareTest`, `FrozenSentLogTest`, `mishaps.test.ts` | Marks went; more assertions | Stricter. |
| `PaperCountTest` | Has the registrar's list by default | Stands. A new case has none. |

## From `20856852` on

These verdicts are model-reviewed, by reading, each by a model that did not make the change.

| test | change | verdict |
|---|---|---|
| `RoundsTest` | The flood is 50 seeded plays; the others count masks | Stricter. The limit is the same, masks take twice as long, and liars choose their frames. |
| The crowd's `Server` and `FrameLinks` | Follow the passes, and pay for each | Stands. No limit or seed changed, but [the size of a pass](masks-in-turns.md#the-size-of-a-pass) was chosen after `LingeringTest` had failed with another. |
| `HungShardTest`, `CounterTest` | Count only orders to count; wait for the second | As strict. Polls of `/health` would have made them weaker, and the wait has a limit. |
| `RestoredRollTest` | B1550's mark went; the authorities are stopped in the case of a revocation | Stricter. The first now loses every replica's disk, and tries each code. In the second a replica still has the lost head. What remains is [B1703](bugs/B1703.md)'s expected failure. |
| `StandInVotesTest` | 60 turns, not 400 | Stricter. |
| `thumbnails.test.ts` | The page's wait for its worker never ends | As strict about a worker that comes. A late one is [B1574](bugs/B1574.md). |
| `address.test.ts` | Real Firefox, in place of a mock | Stricter. |
| The earlier mends of `LingerRuleTest`, `OrElseTest`, `OldCopyTest` and `relay.test.ts` | | Each does what its row says. That of `relay.test.ts` excuses only authorities that a note names, or whose note did not come. |
| `BookBackupTest`, `MailTroubleTest`, `LockFileTest`, `MemberRowTest`, `SharedRegisterTest` | The last changes before that commit | As strict. The new case of `LockFileTest` passes without meeting the deadlock if its child takes over 2 s to reach the second lock. |

## From `b4e4b8e9` on

These verdicts are model-reviewed, by reading. The reviewing model made none of the changes, but for those in the last row.

| test | change | verdict |
|---|---|---|
| `notices.test.ts` | New devices come until one draws an added server | Stands, and replaces `ec842d4f`, whose guess of a cold server was wrong. Each device has an even chance, and the wait is 240 s. So it still rests on a draw: at 10 s a visit, one run in 16 million fails. |
| `relay.test.ts`, the twin | Other nodes are left out after her first post | Narrower, since a needless second post would pass. Stands: that raced the receipt, and `task-runner.test.ts` pins it by a played clock. |
| `relay.test.ts`, the typed code | Connections were counted only until her seal | **Weaker:** her post could take a new connection. **Put back:** it counts them until she turns to another node. |
| `next-person.test.ts` | Up to eight visits, until the browser keeps the page | As strict. The first page that is kept decides, and it fails if none is. |
| `demo.test.ts`, `DemoSiteTest` | The lights are hidden; the case of gathering them went | Stands. The desk now serves the demo's site, and `StandingDeskTest` waits for its lights. |
| `mishaps.test.ts`, `ClosingTest`, `NoticeCommandTest`, `SmallElection` | `status` may exit with 3 | As strict. The new 3 is a part of the old 0. |
| `NoticeCommandTest` | Waits for the added worker's duty, within 300 s | Stands. It plays no fault, and a new worker comes last for a minute by design. |
| `DeskPagesTest` (`6df7143b`) | Waits for the desk's next look | Stands. The desk never promised to show a command's change at once. |
| `SleepRuleTest` | Became `PlacesTest` and `DutiesTest` | All four cases go on, now at four hosts. An uncounted vote runs for a day after its close and then daily, which is the fix of [B2600](bugs/B2600.md). |
| `OrElseTest`, with nothing failing | One member in 200 may give up a hello and connect again | Looser, but the old claim held only at its seed. Each extra connection must be such a hello. No case with a fault changed. |
| The crowd's `Server`, `FrameLinks` and `SeatsModel` | A trial waits in its lane; posts are acked again | Stands. They follow the server. No limit, seed or old scenario changed. |
| `OpenPostsTest`, `LevelReceiptsTest`, `PostingTest` | The marks of B2392 and B1000 went; every post must end | Stricter. |
| `DutyRosterTest` | Workers of two cores, not one | As strict. Two cores now have the rate that one had, so every figure is the same. |
| `FrontDoorTest`, `task-runner.test.ts`, `PlayedNodes` | A held post is acked five times | Stands. The limits are the same, and new cases cover a missing ack. |
| `RoundsTest`, `StockRuleTest` | Early steps gather for 80 ms; the stock grows under 70% | Stands. Each pins a changed constant, and plays no fault. |
| `PlanTest` | A host may be asked by 100 and by 8, not 64 and 2 | Looser, since each now has two sources. A new case loses each host in turn. |
| `InterruptedSetUpTest`, `HostCallsTest` | Keys outlive the month | Each had asserted [B2700](bugs/B2700.md). The kills and the clock that is set back remain. |

The new tests were read for races and draws. `StandingDeskTest` withdrew a request while hosts might still be making keys, and a busy host would have failed it. It now presses again, as the page tells an officer to.
It also stopped the desk as soon as a page showed an extension, which is before the desk stores it. It now waits for that.

## From `7089b9c9` to release 0.7.0

These verdicts are model-reviewed. The reviewing model made none of the changes, but for the second in the first row, and the last row's. Another model read those two, and they stand. No test was deleted, and none had to be put back.

| test | change | verdict |
|---|---|---|
| `FarDrillTest` | Reads `commit` as well as `commit-ahead`, and needs one of them | Stands. Both now have the limit. It no longer needs a member who commits ahead, which depended on the machine's speed. Its first request had the same gap, and is now `open` if nobody was ahead. |
| `OldCopyTest`, with the journal lost | After `repost` her code is replaced, where that was refused | Stands. It had asserted [B2011](bugs/B2011.md). The faults are the same, and her lost code must now be revoked. The refusal and the state "not known" go on in `untilARepostOnARunningBoardSheGetsNoFurtherChange`. |
| `OldCopyTest`, `SpellingsTest` | The marks of B2011 and B2053 went | Stricter. Two changes are now lost, not one. |
| `MailTroubleTest`, the deferred code | It starts the desk's watch | As strict. The watch now sends that code, in place of the members' pages. The faults and the assertions are the same. |
| `ThinLinksTest` | Its sealers read the simulated clock | **Narrower:** it drew a new run each time, which found [B2761](bugs/B2761.md), and now plays one. Stands: its seed and limits are the same, and `ScenarioTest` pins the cause. Run with seeds 1 to 12, its last receipt came after 37 to 50 s, against a limit of 60. |
| `CallingTest`, `CalledCrowd` | A peer says that it is idle beside its light, not in it | As strict. Each case gives the value that its light had. |
| The crowd's `SeatsModel` | A light is quiet only with few callers | Stands. It follows the server. No limit, seed or old scenario changed. |
| `drill independent overload` | Its crowd of 3,000 runs in two more processes. In every scenario, nodes are watched from a thread of their own | As strict, by reading. The counts, times, limits and judge are the same. The crowd can now open all the connections that its rules ask for. |
| Every drill | A generator that is short of CPU plays its schedule late. A reloader's 20 s run from her real press of Cast | As strict while it keeps up. Every wait still counts from when she was due, and no round waits for a server. A late one offers less load than its workload says, so read its lateness with any figure. |
| `DeskStepsTest` | A passed deadline is not called a close | Stands. It had asserted [B2861](bugs/B2861.md). The same buttons must be gone. |
| `QuickStartTest` | ZGC needs `QUORATE_NODES=1` | Stands. It pins the fix of [B2810](bugs/B2810.md), and plays no fault. |
| Drills with a full disk | A node may stop just after that fault, if its log gives the full disk as the cause | The drill was wrong: [B2880](bugs/B2880.md). Any other stop still breaks the promise. |
| `DeskPagesTest` | Waits for the code that the desk sends again | Stands. The faults and assertions are the same. It no longer approves a change while another member's code is owed. |
| `drill independent greedy-liars` | `status` may exit with 3 | Stands. The new 3 is a part of the old 0. |
| `drill independent outages-SEED` | The officer closes with `--now` | Stands. Four or five authorities are out, so a plain `close` rightly leaves voting open. The draws and limits are the same. |

## After release 0.7.0

The model that made these changes wrote this first table. Another gave [the verdicts](#the-verdicts-on-those-changes).

| test | change | why it is as strict |
|---|---|---|
| `StandingServiceTest`, one vote's amendment in another | The other vote's ballot is cast after the amendment is refused, not before | The roll's order is a secret draw. In one run of five that ballot had the index that the amendment revokes, and the board rightly said 409 before it read a signature. It must still say 422. Stricter: the member who then votes is the one at that index. |
| `GreedyLiarsDrillTest` | The order to close, due at 12 s, also waits for 60 receipts | The lies, the members and the limit of 132 s are the same, and the close still falls amid voters. It needs 60 ballots where it needed one, which could have been cast before the first lie. **Looser:** no ballot need be cast within 12 s, which nothing promises. On two cores the first receipt took up to 25 s, and compilers had 47% of the CPU in the first 12. |
| `AmendmentDrillTest` | The later deadline, due at 26 s, also waits for the last voter | The faults, the members and the assertions are the same. Everyone must now be served, where a member who was stuck was let off as "closed" at 26 s. **Looser:** no new code need have its receipt within 26 s. The authorities sign a distant deadline, and the nodes' clocks are put forward to 3 s before it. |
| `AmendmentDrillTest`, a refused amendment | For one member in 17 the registrar waits until she has her answer | The others race as before. In one starved run of eleven the ballot lost every race, and the test needs a refusal. |

### The verdicts on those changes

These are model-reviewed, by a model that made none of the changes. It ran both drills and both of the page's files once on six busy cores, and all passed. It read the rest.

| test | change | verdict |
|---|---|---|
| `GreedyLiarsDrillTest` | Above | Stands. The old one asked for speed that nothing promises, and one ballot from before the lies could pass it. **Could now pass:** liars that hold every ballot up for less than two minutes, or stop all only during the two lies that end by 9 s. The old one caught neither for sure. Only the scenario `greedy-liars` needs receipts under each lie, and it is not in the suite. |
| `AmendmentDrillTest` | Above, both rows | Stands. It is stricter on a stuck member, and an early close still fails it. **Could now pass:** a slow return after the outage, if somebody is answered in every minute. Nobody is under way at its close any more, as on a quick machine before. Both sides must still win some race, but the late registrar alone can give the refusal. |
| `StandingServiceTest` | Above | Stands, and is stricter. The old one failed by a draw. |
| `MemoryNetwork` | A delay of over 292 years no longer throws | Stands. No fault or assertion changed. |
| `HistoryTest` | Two waits became one delay | Stands. It follows the new rule of [B2960](bugs/B2960.md), and still asks for exact figures. |
| `relay.test.ts`, the two cases on one connection (`418d2750`) | The page is handed its clock, and the twin's alarms never ring. A visit with a note or the board's word missing is replaced, up to eight in all | Stands. The old ones failed if an honest node was late. The requests and their sizes must be the same as before. A page planted to give a commit up after 400 ms fails the case on the twin. **Could now pass:** a Java client that gives a server up too soon, which `HedgingTest` and the visit traces catch. The twin did not hang in eight visits with nodes paused for 3 to 20 s. |
| `absences.test.ts`, three cases, and `relay.test.ts` with three paused (`145c05eb`) | Counts in the first of eight visits in which real nodes gave every note, within her round trip. The first case clears the notes' own reports of silence | Stands. The faults and counts are the same, and every visit needs its receipt. **Could now pass:** a sealer that leaves out a timely note in some visits. `LingerRuleTest` and the authority's `RelayTest` hold that rule. |
| The scenarios, `StatusExit` (`a995702d`) | Each expects the code that the manual promises | Stands, and is stricter. The old ones took 3 or a crash for a refusal. No fault, limit or seed changed. |

The reviewer found that Chromium logged 7 of 52 hellos as aborted though the page had read them, so `slow-link.ts` never saw their answers. A late board would then have failed the case on the twin.
The same could happen to an open, so the page now copies every answer to the test. It heard 70 of 70, and no assertion changed.

`RestoreTest`'s case on one survivor now waits until that worker shows the entry, as it already waited for the hashes ([B3030](bugs/B3030.md)). Its faults and assertions are the same.
