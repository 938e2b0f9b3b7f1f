# One queue for all tests

The suite first ran module after module, in over 15 minutes. Running the modules side by side, each in its own Maven, gave 393 s. As it grew that became 46 minutes,
since each module ran its classes one at a time in one JVM, and most of 32 cores idled.

| option | verdict |
|---|---|
| One module that holds every test | Tests would lose their packages' own modules, for a matter of scheduling. |
| Surefire's `forkCount` in each module | Not built. Each module would need its own number, and the modules and the page would still compete blindly. |
| A JVM for each class | Not built. A test JVM spends a quarter to a third of its CPU on compiling, and there are over 450 classes. |
| One queue of jobs from all parts, the longest first | **Chosen.** A job is one long class or file, or many quick ones. `scripts/test-times.txt` has the times, and `--save-times` renews it. |

## The bottleneck is now CPU

We expected idle cores to be the whole problem. With them filled, the suite used 479 minutes of CPU, which is 15 minutes of 32 cores. These runs were on a virtual machine with 32 cores of a 2.8 GHz Xeon.

| run | beside it | clock | CPU |
|---|---|---|---|
| One queue, with no times to order it by | eight other builds, and up to 19% stolen by the host | 27.6 min | 479 min |
| With the changes below, no casting of versions 1 and 2, and about 240 more tests | other work on up to 13 cores | 17.6 min | 421 min |
| With the three priorities below, and quick tests in jobs of 90 s where they had 40 | other work on up to 7 cores, for the first 4 minutes | 15.5 min | 395 min |

In that last run about a seventh of the cores idled once the simulators had ended, so the ordinary queue now gets three more places then. With that, and nothing beside it, a run took 13.9 min and 370 min of CPU.

Each change was timed by itself, once, on five cores:

| change | before | after | kept |
|---|---|---|---|
| The page tests' nodes and commands run without the optimising compiler (`truthful.test.ts`) | 281 s of CPU | 144 s | Yes, and in the walk-through |
| The same for a test's own JVM: two classes of `cli`; two of `replica`; two of `authority` | 134; 96; 83 s | 118; 74; **230 s** | No. Curve arithmetic needs that compiler |
| The same for Maven's build | 58 s of CPU, in 18 s | 35 s, in 26 s | No. Everything waits for the build |
| The strict compile runs in a copy, beside the tests | Every Java test waited for it, 289 s on a busy machine | They wait for a quick compile, 77 s | Yes |
| A simulator's cases run four at a time (`WholeBoardTest`) | 916 s, starved in the full run | 123 s alone; 342 s in the full run | Yes |

The largest users of CPU that are left are the release's check (1,400 s, most of it a drill), `spoiled.test.ts` (1,300 s) and the lint (660 s).

## A cheaper compiler

With the standing service and the control room the suite took 17.5 to 18.2 minutes. A test's JVM needs the optimising compiler, but not its best work. So tests and the lint now get the load generators' options, which inline less.
Each figure is the user CPU of one run, in seconds, on two cores of a Xeon with AVX-512.

| job | as before | inlining less | that, and a later start for all but the vector kernels | no optimising compiler |
|---|---|---|---|---|
| `ClosingTest` and `NewUserTest` | 91 | 64 | 77 | |
| `BoothTest` and `CounterTest` | 91 | 64 | 61 | |
| `ScenarioTest` | 85 | 63 | | |
| The lint | 555 | 431 | | 432, and 26 s longer by the clock |

We had expected Maven's start to matter, and it takes 3 s of a job. A class archive would save a command 0.6 s of 2.1, and was not built. The second verifier's time is its library's arithmetic.

The whole suite then took these times, each in a fresh clone. This was another virtual machine than that of the 18 minutes, so the options are not the whole gain.

| commit | cores | beside it | clock | CPU | verdict |
|---|---|---|---|---|---|
| 6edd456e | 24 | other tests | 16.8 min | 307 min | `DeskPagesTest` failed: see below |
| ea317701 | 24 | a check of the promises, on the other eight cores | 15.5 min | 307 min | Passed |
| 6158e8a9 | 32 | `scripts/check-installs`, at the start | 10.9 min | 274 min | Passed |
| c689ca03 | 32 | `drill independent` on eight of them, at a higher priority | 12.8 min | 286 min | Passed |
| bc0e0fba | 32 | the same, but for a minute and a half | 12.7 min | 300 min | Passed |
| e004742e | 32 | both `drill independent` and `scripts/check-installs` | 13.6 min | 300 min | `relay.test.ts` failed: see below |
| ef2328ff | 32 | a busy loop on each of eight of them | 14.7 min | 312 min | Passed |
| ef2328ff | 32 | nothing | 10.8 min | 274 min | `QuickStartTest` failed: see below |
| f13dba93 | 32 | a build and other tests, at its end | 10.8 min | 261 min | `RestoreTest` failed: see below |

On four cores the jobs run one at a time. There the 55 longest of f7617cdc's 135 jobs passed in 96 minutes, and we then stopped the run. A whole run on four cores has not been made.

## Priorities

The cores are nearly always full, so each queue has a priority.

| queue | holds | why |
|---|---|---|
| prompt | classes tagged `prompt` | `WalkThroughTest` is the longest test, and took 796 s among equals. It takes 530 s here |
| ordinary | all others, at `nice` 8 | One job for every two cores. Most wait on real nodes for much of their time |
| clockless | classes tagged `simulator`, and the models, at `nice` 18 | Crowding cannot fail them. The lint was here too, and starved for 974 s |

## Failures on the way

| test | cause |
|---|---|
| `line.test.ts` | It assumed a gate that admits 96, which slow steps halve: [B2099](bugs/B2099.md). |
| `profiles.test.ts`, `sections.test.ts`, a link in the journal | Real: two changes to the page, and a renamed heading. |
| `hedging.test.ts`, once: a third post where a hello was expected | Not proven. By reading the test, a slow answer on crowded cores makes her ask other servers sooner than it assumes. It now has the tag `prompt`. |
| `net`'s leak trap, twice: a client's TLS engine | Real: [B2760](bugs/B2760.md). We first guessed at a connection that came up while its loop was ending. |
| `notices.test.ts`, one run in four | It assumed that a member's number picks her server, which is now a random draw. We first blamed crowded cores, and only halved the chance. |
| `relay.test.ts` and `next-person.test.ts`, with three jobs on four cores | A late receipt brought a second post, and Chromium chose not to keep a page. Both are allowed, and the tests now allow them. |
| `EchoTest`, twice | Real: [B2140](bugs/B2140.md). We first blamed crowded cores, and gave it priority, which did not help. |
| `ThinLinksTest`, once | Real: [B2761](bugs/B2761.md). |
| `FarDrillTest`, twice | It needed a member who commits ahead, which a starved machine may not have. Then the drill's own [B2880](bugs/B2880.md). |
| `DeskPagesTest`, once | It did not expect the code that the desk now [sends again by itself](bugs/B2050.md). |
| `relay.test.ts`, once: a member who typed her code used two connections | It assumed that her sealer is never late: see below. |
| `QuickStartTest`, once: its folder could not be deleted | A node's launcher makes the class archive in the background, and wrote there during the deletion. Each case now waits for those processes. |
| `RestoreTest`, once: a 503 for a saved entry | The worker had not yet read its batches: [B3030](bugs/B3030.md). |

## Looking for the next failure

That last failure did not come again in 40 runs on busy cores. So we stopped one node at each step of her visit in turn, and printed her connections.

| stopped | for | connections |
|---|---|---|
| Another authority, at her open | 0.1 to 1.5 s | 1 |
| Her sealer, at her look-up or her open | Up to 2.8 s | 1 |
| Her sealer, at her commit or respond | 2 s or more | **2.** She has pressed Cast, and rightly opens at a second server |

With a stop of 2.8 s at the commit, the old case failed three times of three, with the same message and in about 11 s. The failure in the suite took 11.9 s, and a quiet visit takes 9.1.
That run kept no log of her requests, so this is the only cause that we found to fit, and not a proof. We first blamed the page's next question about the hours, which comes too late, and then a helper, which witnesses make needless.

| option | verdict |
|---|---|
| A slower link, or a higher priority | It only makes the failure rarer. |
| Allow a second connection | The case would no longer test anything. |
| Hand the page its clock, which moves one round trip for each request | **Chosen**, in `support/slow-link.ts`. No answer can be overdue. It still fails on a preflight, another server, or a second connection to hers. |
| Count only in a visit that no real node disturbed | **Chosen too**, in `support/undisturbed.ts`, since a server leaves out a late note by its own clock. The answers decide that, and never what she sends. |

Busy cores had shown nothing, and stopping processes did. So 37 of the page's files, and most Java classes that use a real clock, ran once while their JVMs were stopped at random. For the page that was one every few seconds, for 0.3 to 2 s.
[The changed fault tests](changed-fault-tests.md) have the mends.

| test | cause |
|---|---|
| `absences.test.ts`, two cases | An honest authority that is late rightly goes into escrow. |
| `relay.test.ts`, the case on the twin | The same, or a late sealer. Also, one member in 32 compares heads, and that request could take the receipt's place in the log. |
| `StandingServiceTest`, by the odds one run in five | The roll's order is random, so a member who had voted could hold the index that the case revokes. |
| `GreedyLiarsDrillTest`, on two cores | The first receipt took up to 25 s, and it closed after 12. |
| `AmendmentDrillTest`, starved | No new code had a receipt before the deadline. Once, the ballot lost every race with an amendment. |
| `MemberTest` | The tests' `MemoryNetwork` overflowed on a distant alarm. |
| `FleetTest` | Real: [B2920](bugs/B2920.md). |

With that comparison of heads forced for every member, all 30 of the page's files that cast a ballot passed.

Stopping processes has two traps of its own. If the shell that began the run ends while a node is stopped, the kernel hangs up on that node, which looks like a board that never recovers. Use `setsid`.
And the `SIGCONT` can wake a node that the test itself has just paused, which fits three failures of `relay.test.ts` and one of `PauseTest`.

Two gaps are known. On one core `FaultDrillTest` passes with no ballot cast. By reading, a freeze of over 1 s at `AmendmentDrillTest`'s eighth second could let its first deadline close.

## Ports

A test chooses its nodes' ports before they bind them, and they stay free while a node is down.

| option | verdict |
|---|---|
| Hold each port with a socket that is bound and does not listen | A node can bind beside it only with `SO_REUSEADDR`, and so can any other server. |
| `SO_REUSEPORT` | The product would have to set it, and two nodes on one port would go unnoticed. |
| A loopback address for each test | A program that listens on every address still takes the port. |
| A network namespace for each job | **Chosen**: `scripts/own-network`. No other program is in it. Where Linux allows none, the run says so and relies on `PortBlock`. |

A job therefore has no network, so everything is fetched first. Its namespace has a pair of links that lead nowhere, since a browser with loopback alone says that it is offline.

## Maven

It finds a sibling module's classes only if the compile phase ran in the same session, so each job runs that phase with the compiler skipped, and names its classes in full.

## Limits

Two tests that hung ([B990](bugs/B990.md)) each failed a whole run and said nothing. There are now four limits, each behind the one before:

| what | limit | then |
|---|---|---|
| A wait: `Eventually`, or the page's `eventually` | 2 and 4 minutes | It fails with what it last saw. |
| A Java test or hook | Its own, or 15 minutes | JUnit prints every thread, and interrupts it. |
| A JVM or a Node process that starts no new test | 16 and 15 minutes; 3 after Node's last test | A watchdog prints the threads, or what is still open, and ends the process. |
| A job of `scripts/test` | 40 minutes | Its process group is killed, as it is when the job ends. |

Node's `--test-force-exit` was not chosen, since it hides what was left running. Nor was running each Java test on a thread of its own, which leaves the stuck thread beside the next test.
