# The independent check

A drill is judged by code that shares its authors' assumptions. This check was made by a model that wrote
none of Quorate, with a harness of its own that is not in this repository. It is model-reviewed: no person
has checked it. It found three faults, all fixed in `afba07d`, and no wrong tally, lost ballot or fork.
A [second pass](#the-second-pass) at `0407081` found none of those either, and failed one timing check.
A [third pass](#the-third-pass) at `dee2697` passed every scenario, and found a way round the limit on floods.
A [fourth pass](#the-fourth-pass) at `c95aa9b` passed every scenario, and found that way closed.
A [fifth pass](#the-fifth-pass) at `424969e` added the browser, slow readers and an upgrade. It found five faults,
of which two were open at that commit, and again no wrong tally, lost ballot or fork.
A [sixth pass](#the-sixth-pass) at `c72807f` found those two closed. One scenario failed, for a fault in the harness.
A [seventh pass](#the-seventh-pass) at `c91e3e6` passed every scenario. One finding, about an old page, remains.
An [eighth pass](#the-eighth-pass), on version 2, has a new harness that is in the repository. It found two faults,
both fixed, and no wrong tally, lost ballot or fork. A [ninth pass](#the-ninth-pass) at `919308d` passed every scenario.
A [tenth pass](#the-tenth-pass), on the line, added six scenarios and found three faults, all fixed. At `6782c50` all 17 scenarios
passed, again with no wrong tally, lost ballot or fork.
An [eleventh pass](#the-eleventh-pass) tightened two checks that the tenth had loosened, and added members in Chromium.
A [twelfth pass](#the-twelfth-pass) passed all 17 scenarios and two with browsers at `d420fbc1`. It found two faults by reading, both fixed.
A [thirteenth pass](#the-thirteenth-pass) passed all 17 at `4838204f`, and found one small fault in the browser by reading.
A [check of version 3](#version-3-liars-and-an-upgrade), with liars and an upgrade, ended at `f57515be`. It found two faults in a full service, of which one is open, and no wrong tally, lost receipt or fork.
[The promises of 0.7.0](#the-promises-of-070) were checked last, at `ea317701`. That found no loss or wrong answer, and one scenario that no longer passes.

## Method

Each run starts 7 authorities and 4 or 7 replicas with `quorate authority run` and `quorate replica run`.
200 members a second vote through the Java client, and every request about a ballot to the board is recorded
with its reply. A fifth of them race two ballots, repeat a post, vote again, or post a spoiled ballot first.
Every node's head and status, and every authority's result, are polled four times a second. At the end the
whole log is copied from every worker.

The judge is Python, written from [the record's specification](../docs/spec/record.md), and uses no product
code. It verifies signatures, Merkle paths and roots itself, and adds up the answers that the members chose.
To show that it can fail, seven errors were planted in every recording: a changed answer, a wrong index, a false
"closed", two swapped entries, a member twice, an early state, and a code in a log. It caught all, every time.

## The promises, as checked

| promise | check |
|---|---|
| A receipt means cast | Each has a quorum's signatures, and a path to that ballot at its place in the final log. None is given for a ballot made while there is no quorum. |
| The tally holds those and nothing else | The log's ballots are exactly the receipted ones. Every final result is the sum of their answers. |
| One history | Every head served or shown in a receipt is certified, and is a prefix of the final log. All workers serve the same entries. |
| One ballot a credential | No member is in the log twice. A race has one winner, and a second vote is refused. |
| Final refusals are true | "Already voted" proves her other ballot, "closed" means that she has none, and only spoiled ballots are called invalid. Every member gets a verdict. |
| Nothing opens early | No close, opening or count is seen before the order or the time. Each authority opens once, for the close head. |
| The result is delayed, never guessed | Three authorities make no ballot and give no result. A fourth, with an empty folder, completes it. |
| Recovery | Receipts flow within 3 s of a quorum's return, and the backlog drains within 30 s. |
| A failed write confirms nothing | The node exits with 74. Every receipted ballot that needed its ack is on its disk. |
| Limits | Oversized bodies, bad paths, an early close and a forged order are refused. Slow connections are ended. Floods leave honest voters served. |
| Secrets | No secret key, nor any of 200 sampled codes, is in a log. Key files and checkpoints are 0600. |
| Operation | A second process on a folder is refused. SIGTERM stops a node. A healthy replica holds every ballot. |

## What was run

Fourteen runs, at commits from `04147a7` to `afba07d`: 143,477 ballots, 458,961 recorded requests and 19,840
heads. The machine had 32 cores and other work, with peak load averages of 94 to 197. The times below are
therefore no measure of speed.

| scenario | runs | faults | seen |
|---|---|---|---|
| crash | 2 | Leader killed; leader paused; 2 of 4 paused for 10 s; all replicas killed; 3, then 4 authorities killed; the officer closes under load with 4 down | First receipt within 1.2 s; backlog gone within 4.6 s |
| disk | 3 | Replicas and authorities restarted on old, empty, truncated and bit-flipped folders; replicas killed and flipped again while recovering | All rebuilt with no help |
| full | 2 | A full disk under a replica that the quorum needs, at its restart, and under an authority before and at the close; then every node killed | Exit 74 each time; first receipt within 2.2 s, backlog gone within 8.2 s |
| split | 2 | 7 replicas, two of them with two workers and a separate sequencer; a worker wiped; a sequencer wiped under live workers; 3 killed; all killed, with one wiped and one flipped | Backlog gone within 3.4 s |
| schedule | 1 | No quorum across the scheduled closing time | Nobody opened until the close entry was certified |
| flood | 1 | 8 s each of bad ballots, one hot credential and abandoned sessions; 600 slow connections | Honest p99 at most 1.8 s; at most 342 MiB resident |
| stores | 3 | A wiped replica's disk at its first `/health` 200; a replica that spreads repeats | Findings 1 and 2 |

After a restart, the time runs from when the processes listen again: starting the JVM is not counted.

## Findings

The first two came from reading the code, and were then reproduced.

1. **One lying replica could fill every honest disk.** A worker stored any well-formed batch, ordered or
   not, and a full disk stops it. Batches of 256 copies of one logged ballot grew an honest store by 294 MiB in
   8 s. Now each peer has a quota that it earns with entries that reach the log, and the same sender
   gets 67 MiB, with the honest load of those 8 s.
2. **A wiped replica looked rebuilt before it held the ballots.** At its first `/health` 200 it held 1.65 MB,
   against 4.81 MB before the wipe, and reported no batch missing. An operator who replaced replicas in turn,
   on that signal, could have outrun the repair of a large log and lost ballots. The window was measured; the
   loss was not staged. Now `/health` waits for the repair: all 1,996 earlier ballots were on disk by then.
3. **An authority's secret checkpoint had mode 0644.** Only a folder that the node had made itself hid it.
   Now it is 0600.

## Two replaced test checks

Two of the simulator's checks had been replaced as wrong. Both replacements are sound.

- *A vote is durable before it is sent.* The old check wanted the whole journal synced; the new one looks for
  the vote's own bytes in the synced part. The journal is append-only and a block is recorded before the vote
  for it, so nothing that mattered is lost, and a vote that was never written is now caught too. The planted
  bug `SENDS_VOTES_UNSYNCED` still fails, at seed 0.
- *All lose power and a quorum returns.* The ballot in flight is now submitted again at the restart, and not by a
  1 s timer. The limit is the same and both ballots must still be certified. A real worker forgets such a
  ballot and the voter posts it again, which the crash scenario covers.

## The second pass

Another model that wrote none of Quorate repeated the check at `0407081`, and added two drills. This too is
model-reviewed. Every scenario ran once, with its limits and workload unchanged.

The seven scenarios made 59,445 ballots, 108,742 recorded requests and 14,433 heads, at peak load averages of
42 to 56. Six passed. After each fault the first receipt came within 0.5 s and the backlog was gone within 3.5 s.

### The flood scenario failed

During the flood of bad ballots the honest p99 was **3.09 s, against a limit of 3 s**. Nobody was lost, and the
tally was right. It was not run again, and nothing was changed for it.

The harness's voters share their connections with its spoiled ballots, which were 144 of the 2,030 posts judged
before the flood. A connection keeps its allowance only below 1 invalid entry in 17. Replaying that rule over the
recorded replies puts the voters' allowance near 0, so they competed with the flood for the slow lane: 1,395 valid
posts got 503, and the longest wait was over 6 s. The rule has not changed since the first pass, whose recording
shows fewer such refusals. The cause is inferred from the recording, with no control run.

So a booth that relays other people's ballots unverified can lose its protection from floods.

### Liars, partitions and 10 replicas

Two runs of `quorate drill` had 10 replicas and 400 voters a second, of whom 3% raced two ballots, and closed
under load. The drill's verdicts were not used. The harness's Python checked the record, the saved receipts, the
history and the evidence, and polled every node itself. It also recomputed the tally from the ballots' shares and
the openings, for every set of four authorities. It caught four planted errors in each run.

| | first run | second run |
|---|---|---|
| Lying replicas | 1 equivocates, 2 censors, 6 withholds | 1, 5 and 9 equivocate |
| Lying authorities | 1 `wrong-sum`, 3 `bad-mask`, 6 `stall` | 2, 4 and 7 `wrong-sum` |
| Isolated | An honest replica for 6 s; an honest authority for 4 s | Four replicas for 8 s; an honest replica and an honest authority across the close |
| Ballots: exactly the receipted ones, no member twice | 19,560 | 15,465 |
| Saved receipts that verify | 362 of 362 | 357 of 357 |
| Sets of four that give the receipted answers | the 15 without authority 1 | only 1, 3, 5 and 6 |
| Excluded | 1 | 2, 4 and 7 |
| False heads polled, all signed by liars alone | 115 | 190 |
| Replicas that the evidence names | 1 | 1 and 5 |

In the second run nobody who arrived while four replicas were cut off got a receipt before they returned. No
result appeared until the fourth honest authority was reachable again, 10 s after the close.

One check was wrong at first: it wanted one opening from each authority, and the liar had signed the same wrong sum
four times. [The log takes up to four](../docs/spec/consensus.md). The check now allows that of a liar only, and the
same recording was judged again.

### Reading

The client's retry budget, the worker's bound of 1,024 ballots, the repair, the quota, the reader of small files
and the elastic batching were read for ways to lose a voter or a ballot, or to give a wrong answer. None was found.

## The third pass

A third model that wrote none of Quorate repeated the seven scenarios at `dee2697`, once each, with limits and
workloads unchanged. This too is model-reviewed. **All seven passed**, and the judge caught the seven planted
errors in each. They made 62,917 ballots, 112,345 recorded requests and 15,665 heads, at peak load averages of 42
to 72. After each timed fault the first receipt came within 0.5 s and the backlog was gone within 6.4 s.

During the flood of bad ballots the honest p99 was 0.44 s, against 3.09 s in the second pass. In between,
`3e10cac` cut the penalty for an invalid entry from 16 to 4. A booth now keeps its allowance up to 1 invalid entry
in 5. The drills with liars and 10 replicas were not repeated.

### Reading

| commit | change | why it is safe |
|---|---|---|
| `7cf8555` | The search for a sealer ends once a threshold of them say "closed" | Each counts once in a round. Only the board can refuse her; otherwise she starts another round. |
| `b6af83a` | Reads earn retries; the wait for a sealer is capped at 8 to 32 s | The budget still holds at most 512 tokens. An attempt that times out yields no ballot, so she never holds two. |
| `dee2697` | The counter fetches up to 16 ranges at once, even on few cores | Ranges are still added in order. It may hold 16,384 entries in memory; large ballots on a small heap were not tried. |

### Early close entries paid for a flood

Reading `3e10cac` showed an older fault, which the lower penalty made four times cheaper to use. Every verdict but
"invalid" raised a connection's allowance, and that included "too early". Anyone can post the unsigned, scheduled
close entry, so four of those paid for one bad ballot. One connection posted bad ballots to a local board for 5 s:

| between bad ballots | verified | refused unverified |
|---|---|---|
| Nothing | 1,235, which is the slow lane's 240 a second | 1,765 |
| Five early close entries, after 1,000 at the start | 3,420, which is all that were sent | 0 |

This costs a replica CPU and gives no wrong answer. Its effect on honest voters was not measured, and the flood
scenario does not mix requests in this way. It was open at `dee2697`, and is fixed in `c95aa9b`.

## The fourth pass

A fourth model that wrote none of Quorate repeated the seven scenarios at `c95aa9b`, once each, with limits and
workloads unchanged. This too is model-reviewed. **All seven passed**, and the judge caught the seven planted
errors in each. They made 64,913 ballots, 116,809 recorded requests and 14,678 heads, at peak load averages of 57
to 79. After each timed fault the first receipt came within 0.7 s and the backlog was gone within 6.1 s. The honest
p99 was at most 0.61 s in any flood. The drills with liars and 10 replicas were not repeated.

**The finding about early close entries is closed.** Only an admitted entry now raises a connection's allowance,
and an early one costs as much as an invalid one. The third pass's reproduction ran once, unchanged, for 5 s a case:

| between bad ballots | bad ballots verified | early close entries judged | requests refused unverified |
|---|---|---|---|
| Nothing | 1,043 | 0 | 1,357 |
| Five early close entries, after 1,000 at the start | 193, against 3,420 before | 962 | 13,965 |

Together the two kinds stay within the slow lane's 240 a second. No other mix of requests was tried.

## The fifth pass

A fifth model that wrote none of Quorate added ten scenarios to the seven, and ran all at `424969e`, once each.
This too is model-reviewed. **Fifteen passed, and two failed**, for findings 4 and 5 below. They made 174,896
ballots on 10 shared cores, at peak load averages of 41 to 207. Every log held exactly the receipted ballots, and
every tally was right. The first seven kept their limits and workloads: after each timed fault the first receipt
came within 1.3 s, and the backlog was gone within 17.2 s.

| scenario | what happens | seen at `424969e` |
|---|---|---|
| browser | Members in Chromium reload, go offline, close the tab, use two tabs, and lose or get forged receipts. Nodes are killed, paused and restarted under load. | 109 members: 100 cast, and 9 came too late. 3,835 requests, and 70 receipts lost or forged |
| browsercrash | With no quorum, Chromium quits or is killed after the post, and she comes back | All three post the same ballot |
| upgrade | `f5079a2` starts an election. Both releases run side by side, and then the new one finishes it. | Keys, codes, folders, a receipt, a mirror and the old page's saved ballots all open. Both releases' audits agree |
| ceremony | The same by commands alone, with a vote interrupted before its receipt | Her first answers count. A new code is refused under a second id |
| archive | Nodes restart on a missing, whole, flipped, truncated or empty class archive | All start, and only the whole one is mapped |
| congest | Slow, paused and cancelling HTTP/2 readers, and bursts at a paused replica: 38,000 requests | **Failed**: finding 4 |
| stalled | Up to 90,000 downloads or small answers that nobody reads | At most 658 MiB resident; honest p99 at most 1.5 s |
| stalledreads | The same for entry bundles, standby entries and members' ballots | **Failed**: finding 5 |
| liars, liarsclose | The second pass's two drills with 10 replicas, judged in the same way | 16,048 and 15,425 ballots. Exactly the authorities with wrong sums are excluded, and only liars signed false heads |

For the browser, the harness records every request and every heading that the page shows. A device must post one
ballot only. A page that looks finished must hold a receipt that the judge verifies for her ballot. No request may
leave the site and the nodes, and the tally must hold the answers that she chose. Whenever she is asked again she
answers differently, so that a second ballot shows. The judge caught three more planted errors here: a third
party, a tick without a receipt, and a second ballot.

As a control, `congest` ran at `f5079a2`, where thousands of requests never got an answer. At `b519177`, after
[the fix](congested-connections.md), all did.

### Findings

| | fault | at `424969e` |
|---|---|---|
| 1 | **A killed browser made a second ballot.** It was killed 0.3 s and 4.4 s after the post, the second time after the page had called her ballot saved. A clean quit kept it. | Fixed in `424969e` |
| 2 | Signing again what `f5079a2` had signed says "the same id", and gives another. By reading, codes from that release work under both. | The threat model says so |
| 3 | **A client that stopped reading ended a node** with a 512 MiB heap: a replica after 8,000 downloads of the roll or 38,001 small answers, and an authority after 52,501. | Fixed in `2519739` |
| 4 | That fix counts 256 KiB for any file, even a manifest of 3,300 bytes. A fast reader gets all of 700 concurrent manifests, and none of 800. Another client's connection can be the one that is cut. | Open |
| 5 | **Unread entry bundles still end a replica.** Two connections asked for one 8,000 times each. It ran out of memory after 119 answers and 2,642 refusals. | Open |

### What went wrong in the check

- Two new checks were wrong at first. One took a cancelled download's bytes as the true ones. The other wanted an
  authority to resume from its checkpoint with no board, which it rightly refuses; it now looks in all seven logs.
- Two trial runs at `b519177` shared the 10 cores with other scenarios. In `congest` the honest p99 was 3.64 s against
  a limit of 3 s, and 0.47 s when it ran alone. `liars` fell 15,000 voters behind. It closed with 5,466 ballots, and 857
  voters still awaited a verdict 145 s later, when the harness's time ran out. That recording was not judged.

One changed test was read too. The page's test of what it stores now lists IndexedDB as well, and is as strict as before.

## The sixth pass

A sixth model that wrote none of Quorate ran the 17 scenarios at `c72807f`, once each, with limits and workloads
unchanged. This too is model-reviewed. **Sixteen passed, and `stalledreads` failed for a fault in the harness.** They
made 171,123 ballots on 32 cores, at peak load averages of up to 99. Every log held exactly the receipted ballots, and
every tally was right. After each timed fault the first receipt came within 1.1 s, and the backlog was gone within
4.0 s. The honest p99 was at most 1.93 s in any flood.

The failure was one "false refusal". A spoiled ballot had been cut to exactly 6 bytes, which still name the member, but
the recorder read a member only from 7 or more. A slow replica got to that post after her real ballot was logged, and
rightly answered 409 with its proof. With that one field corrected in a copy, the unchanged judge passes the same
recording. The scenario was not run again.

| fifth pass's finding | at `c72807f` |
|---|---|
| 4, small files cut a fast reader | Closed by `f63b037`. In `congest` every request that was not cancelled got a 200, all 6,060 of the fast reader's among them. |
| 5, unread bundles end a replica | Closed by `c72807f`. The same 16,000 requests left it running, at 661 MiB resident. |

Two more runs tried other unread answers, under the same load: 90,000 full bundles, 45,000 manifests, and up to 180,000
partial bundles on either side of the 16 KiB that makes an answer large. Every replica lived, at 678 MiB resident or less.

### What remains

Neither gives a wrong tally, and both are open at `c72807f`.

- **One stalled reader can keep a replica's bundles from everyone.** The 64 MiB for large answers is shared by the port.
  While one connection left 150 bundles unread, another reader's request for a bundle got 503. It got 200 once that
  connection had gone, and voters were unaffected. Authorities count from these bundles, so doing it to every replica,
  again after each 30 s time-out, should delay the result; that was not staged. Release 0.1.0 has the same rule.
- **A page of release 0.1.0 does not see a ballot that the new page saved.** The old one reads only local storage, and
  the new one writes only IndexedDB. If the site is upgraded during voting, a tab that was already open can make a second
  ballot while the first is not yet on the board. This is by reading, and was not reproduced.

Reading the changes to `wire` found no leak in the byte counts, and no request left unanswered on an open connection.

### Changed tests

`0bbdd5b` changes where fixtures get their ports, and no assertion. The changes to `StalledClientTest` in `f63b037` and
`c72807f` are as strict as before: each changed or added check on a bound failed when the code that it guards was removed.

| removed | test | result |
|---|---|---|
| Counting a file | Downloads are bounded, now with a file of 256 KiB | Fails |
| Releasing what was taken | What is taken no longer counts, with the same size | Fails |
| Closing streams at the first failure | The one whose ping became a request | Fails |
| Counting a large answer when it is made | The new one, with a busy event loop | Fails |
| The floor of 16 KiB for a file, which bounds open files | All seven | **Pass**: none of them covers the floor |

## The seventh pass

A seventh model that wrote none of Quorate ran the 17 scenarios at `c91e3e6`, once each, with limits and workloads
unchanged. This too is model-reviewed. **All 17 passed**, and the judges caught every planted error. They made 171,236
ballots on 32 cores, at peak load averages of up to 113. After each timed fault the first receipt came within 0.6 s, and
the backlog was gone within 3.9 s. The honest p99 was at most 2.06 s in any flood.

The recorder was corrected first, to read a member from 6 bytes: a ballot starts with a 2-byte header and her `u32`.
The judge is unchanged, and a 409 must still prove that member's own ballot.

| sixth pass's finding | at `c91e3e6` |
|---|---|
| One stalled reader keeps bundles from everyone | Closed by `c0962ec`, as measured below. |
| An open page of 0.1.0 does not see a ballot that the new page saved | **Not fixed in code.** The only answer is an upgrade step in the changelog: do not replace the pages while voting is open. Nothing enforces it. It has still not been reproduced. |

Stalled connections asked a replica with a 512 MiB heap for a full bundle and read nothing. Another reader asked for it
20 times in turn, and then 16 times at once, with up to 25 tries each, 0.2 s apart.

| commit | stalled connections × requests | in turn | at once |
|---|---|---|---|
| `c72807f`, the control | 1 × 150 | 0 of 20 | 0 of 16 |
| `c91e3e6` | 1 × 150, 20 × 150, 200 × 2, 600 × 1, 600 × 4 and 1,500 × 2 | 20 of 20 in each | 16 of 16 in each, within 1.1 s |

The other reader was never cut, and no replica passed 671 MiB resident. A reader that asks for many at once still gets
some 503s, 8 to 30 here, since its share is 1 MiB. In one more run, each of the four replicas got four new stalled
connections a second, of 150 requests each, across the close of 3,932 ballots. All seven authorities had the right result
4.5 s after the officer's command began, one of them from an empty folder. A large log was not tried in this way.

`StalledClientTest` is as strict as before: its older tests keep their sizes and assertions, and only share new helpers.

| change to the product | test of a busy event loop | new test of a stalled reader |
|---|---|---|
| No share | Passes | Fails |
| A share of 1 GiB | Fails | Fails |
| An answer that waits for the loop is not charged to its connection | Fails | Passes |

The share also applies to bodies that are arriving. That was read, and the new test does not cover it.

## The eighth pass

The earlier harness was lost, and the protocol had changed. An eighth model that wrote none of Quorate wrote a new one,
[`quorate drill independent`](../docs/drills.md#the-independent-check), so that anyone can repeat it. This too is
model-reviewed. It covers the five promises and the new entries, and repeats none of the floods, browsers or liars above.

### Design

| choice | instead of | why |
|---|---|---|
| Set-up, amendments, closing and restoring by the real commands | The drill's in-process election | It costs about 20 s a scenario, and it is how finding 1 showed. |
| The judge reads the manifest, heads and entries from the specification, with the JDK's SHA-256 and Ed25519 | The product's decoders | A shared misreading would pass. |
| Proofs are computed from the final log, and compared | Climbing each path | One comparison also shows that the head is a prefix of that log. |
| Every recorded reply is judged | Only the client's verdicts | No node lies here, so one false 422 is a fault even if the client outvotes it. |
| Scenarios wait up to 60 s for each thing that must happen | Limits on waits | It must be sound on a busy machine. It therefore says nothing of speed. |

Voters use the product's client and transport. The early order and the wrong opening are signed with the product's code, and
ballots' proofs are verified only by `quorate audit`. `PromiseCheckTest` spoils a sound recording in 36 ways, and each must
break the right promise.

| promise | check |
|---|---|
| 1 | Every receipt proves the posted bytes in the final log, under a quorum's signatures. Every logged ballot has one. None is given without a quorum, or for a ballot posted after the grace. |
| 2 | Every head from a node or in a receipt is a prefix of the final log, every consistency proof is right, and all replicas end with that log. |
| 3 | One ballot for a credential, and for a person whose code was replaced. No device posts two. Every refusal is true, and everyone gets a final answer. |
| 4 | No close, opening or count shows before the officer's order or the log's deadline. An order below the minimum turnout is refused, then and later. |
| 5 | Each authority's count, and `result.json`, equal the members' own answers. Three right openings and a wrong one give none, and its signer is excluded. |
| Amendments | The log has exactly those that the registrar was told of, also when her command was killed and run again. |

### Findings

| | fault | state |
|---|---|---|
| 1 | **`election define` refused a valid file** when spare codes took the roll past a power of two: 18 questions and 16,200 members, with default settings. It asked for a change to `answers_per_lane`, which the file did not set. | Fixed in `2e62832` |
| 2 | **One flipped bit in each replica's `stretches` was not repaired.** The bits were at different places of one stretch, so no peer had a whole copy. All four replicas stayed `damaged` for the 60 s that the check waits, and `status` said that the board had no replica, while receipts flowed. A restart on those disks recovered, since `chain` still held the stretch. By reading, it would not have once `chain` had been rewritten. | Fixed in `7379bbb`. The same scenario damaged that stretch on all four again, and they were healthy 8 s later. |

Two smaller things were reported, and are open. In the zone UTC, reports print each time twice. A request that meets a damaged
block of the roll logs a stack trace, up to 361 of them on one node.

### What was run

The last run of each scenario, one at a time, on 32 shared cores at load averages of about 25 to 85. **All eleven passed**, with 30,952
ballots and 536,223 recorded requests. Their times add up to 905 s. No whole pass was made on one commit, or on an idle machine.

| commit | scenario | replicas | ballots | seconds |
|---|---|---|---|---|
| `2e48db8` | `crashes` | 10 | 4,767 | 115 |
| | `extension` | 4 | 3,581 | 113 |
| | `lost-disks` | 7 | 2,276 | 83 |
| | `empty-quorum` | 4 | 2,784 | 73 |
| | `amendments` | 4 | 1,927 | 58 |
| | `deadline` | 4 | 2,199 | 79 |
| `7379bbb` | `damaged-disks` | 4 | 2,483 | 65 |
| | `damaged-at-start` | 4 | 1,626 | 54 |
| | `clocks` | 4 | 6,966 | 150 |
| | `few-authorities` | 4 | 1,087 | 63 |
| | `early-close` | 4 | 1,256 | 52 |

Finding 1 stopped four scenarios at set-up, whose roll still crosses a power of two. Until it was fixed they ran once with 15,000
members, and that run showed finding 2. The two damage scenarios were one at that time, and were split so that neither hides the other.

### What went wrong in the check

- It expected the word "minimum" in the refusal of an early close, which says "needs 1000 ballots".
- When a scenario stopped early, the log was copied while members still voted, so later receipts looked like a fork. The log
  now comes to rest first. No scenario has failed since, so that path has not been run.
- At a load average of 160, an election that was open for 30 s ended before its nodes were healthy, and the judge called that
  close early. It now knows the deadline, and set-up allows more time when making the keys was slow.

### Not covered by this pass

Lying nodes, partitions and power loss. Organisations of several processes, notices, two registrars, and elections of version 1.
Logs long enough for `chain` to be rewritten or a segment to be deleted. Damaged tables. A quorum put back from old copies. Clocks
that drift, or that jump near the deadline. Browsers, overload and all of the cryptography, so promise 4 is checked only in what nodes publish.

## The ninth pass

A ninth model that wrote none of Quorate, nor the harness, ran the eleven scenarios unchanged, each on an 8-core machine of its own. This too is
model-reviewed. **All eleven passed at `919308d`**, with 41,069 ballots and 697,923 recorded requests. All had also passed at `d531371`, with
36,486 ballots and 603,960 requests. Each ran once at each commit, and what the eighth pass does not cover is not covered here either.

| scenario | ballots at `919308d` | seconds |
|---|---|---|
| `crashes` | 7,108 | 169 |
| `clocks` | 7,393 | 159 |
| `lost-disks` | 6,531 | 152 |
| `damaged-disks` | 3,059 | 86 |
| `damaged-at-start` | 2,539 | 75 |
| `empty-quorum` | 5,076 | 129 |
| `amendments` | 2,344 | 66 |
| `extension` | 2,719 | 119 |
| `deadline` | 1,787 | 79 |
| `early-close` | 1,393 | 67 |
| `few-authorities` | 1,120 | 74 |

The same commit ran [100,000 seeds](simulator.md#on-version-2) and [twenty random schedules](drills.md#seeds-401-to-420-on-version-2).

## The tenth pass

A tenth model that wrote none of Quorate ran the harness after the line had replaced the client and the sealer, and extended it. This too is
model-run and model-reviewed. It added `liars`, `overload`, `backlog-close`, `backlog-deadline`, `bad-sectors` and `backups`, and these checks:

| promise | check |
|---|---|
| Liars within the bounds break nothing | Members' verdicts and every honest reply are judged as before. Of a liar's replies, only heads that a quorum signed are. The lies are the drill's, so they are not independent. |
| A close in a backlog loses nobody | Everyone has her answer within two minutes, and some who came 3 s before the close must have been too late. Every counted ballot has its receipt. |
| "Closed" is true | A ballot of hers is counted only if another of her devices holds its receipt. The eleventh pass tightened this. |
| Standby is for failures | In `early-close`, where nothing fails, every slot is fresh once members have had their first receipts. |
| Damage in every copy is mended | A bundle and the roll become whole again byte for byte, on every node that has them. |
| No second tally | All replicas and five authorities go back to snapshots after the result, and the officer closes that log. The five must stop with fork evidence, and it must give no result. |

### Findings

The unchanged harness passed 4 of its 11 scenarios at `5e523c4`. Five failed for a "closed" given to a member who had a ballot (finding 1), and `deadline` for that and finding 2. `clocks` asked a route that had gone.

| | fault | state |
|---|---|---|
| 1 | **The terminal told a member who had voted that the board held no ballot for her code.** One node's proof of the close now ends a visit, and it shows nothing about her. The page already said only that voting had ended. | Fixed: the terminal asks f + 1 replicas. The judge now allows such a verdict, as the client defines it. |
| 2 | **A member asked dead helpers for ever.** She was fetching masks when four authorities died, and never went back to a node that was up. Six had no answer 57 s after the close. | Fixed in `923d34d`: she asks each helper once for a session. |
| 3 | **`quorate close` said that the order was refused and voting went on, and the election closed.** The order names the highest head. Two replicas that were a moment behind it answered 409, and another logged it. | Fixed in `9139ed5`: such a replica is asked again. |
| 4 | **Starved authorities are put on standby.** With seven on one core and nothing failing, 15% to 33% of the ballots had a standby slot, in four runs of `overload`. | Open. Everyone got her receipt. |

By reading, a sealer's cells all led to one worker if the number of workers divided the number of replicas plus one. That was fixed in `0b083e8`.

### The whole passes

Each ran every scenario once, four at a time, on 32 shared cores. In both, every log held exactly the receipted ballots, and every published tally was right.

**At `4a4f20a`, 15 of 17 passed**, in 433 s at load averages of up to 167. `clocks` failed for finding 3. `amendments` failed for a fault in the check.
The registrar's command was killed as it handed out 33 codes, so its second run revoked those and made others, as the manual says. The judge wanted one
amendment for each. It now allows two in a chain, for a killed command only.

**At `6782c50`, all 17 passed**, in 538 s at load averages of up to 213. The last member had her answer 9 s after the officer's close in a
backlog, and 17 s after the end of the grace period. `26d671d` changed `CastingLimits` afterwards, and no scenario was run on it.

| scenario | ballots at `6782c50` | with a standby slot | seconds |
|---|---|---|---|
| `crashes` | 3,709 | 1,869 | 143 |
| `overload` | 5,143 | 1,704 | 165 |
| `extension` | 3,300 | 570 | 183 |
| `clocks` | 7,778 | 5,024 | 194 |
| `backups` | 2,369 | 0 | 114 |
| `lost-disks` | 2,615 | 845 | 88 |
| `backlog-deadline` | 2,866 | 0 | 126 |
| `liars` | 2,148 | 1,891 | 101 |
| `bad-sectors` | 2,940 | 366 | 100 |
| `backlog-close` | 2,498 | 0 | 98 |
| `damaged-disks` | 2,262 | 63 | 99 |
| `empty-quorum` | 4,586 | 0 | 160 |
| `damaged-at-start` | 1,959 | 106 | 84 |
| `deadline` | 2,166 | 0 | 123 |
| `few-authorities` | 1,067 | 998 | 81 |
| `amendments` | 3,333 | 0 | 111 |
| `early-close` | 1,238 | 0 | 53 |

### What went wrong in the check

- Two cores served a crowd of 1,500 with no line, so the authorities now get one core and 3,000.
- The backlog was gone in the time that the officer's command took to start. Her order is now signed beforehand.
- On a busy machine, two elections of about 30 s were nearly over before their nodes were up. Set-up now allows them 50 s.
- A rehearsal at `df185fa` passed 15 of 17. `backlog-close` and `deadline` failed for the two reasons just above.
- It took heads that a liar had signed alone for broken promises.

It does not cover browsers, partitions, power loss, organisations of several processes, a line that runs out of sockets, or more than f liars.

## The eleventh pass

An eleventh model that wrote none of Quorate judged the tenth pass's three changes, and read the line's server and client. This too is model-run and model-reviewed.

| the tenth pass allowed | judgement | now |
|---|---|---|
| "Closed", if another of her devices holds the receipt | Right for a device that had made no ballot, which is told only that voting has ended. Too loose for one that posted, which is told that the log has none of hers. And nothing checked the look-up that follows. | The old rule is back for posts and look-ups. The board is asked about every member whose visit ended without a ballot, and its answer is judged. |
| Two replacements by a killed command | Right: a code that may have left must be revoked, and no promise forbids it. But the manual says that a written file of codes is kept, and that case passed too. | Allowed only if the killed command left no file. |
| 50 s for set-up | Harmless. It is the time before voting opens, and no promise or limit on a node depends on it. | Unchanged. |

The product passed the stricter checks. The coercion and secrecy experiments already covered wrapped masks, tickets, and standby sets that are fixed before she reads a mask.

### Chromium in a line

`browsers-SEED` is a scenario of this check and not a test of the page, so one judge sees the browsers' receipts, the crowd's and the tally.
The hard part was to have a line when the pages arrive:

| try | what happened |
|---|---|
| 1,500 newcomers in 3 s | No line at the gate. They all waited for handshakes (finding 1). So the crowd is now greeted first. |
| Pages go once `/line` shows 100 | Seed 1 passed. With seed 2, warm servers emptied one line before the pages got there. |
| Pages go 2 s after the crowd | Seed 3 passed. With seed 2, on busy cores, they came before the line. |
| Pages go one by one, until one meets the line | Seed 4 passed. With seed 2, the last line was served while the order to close was posted. |
| The same, with the authorities paused for that order | Chosen. Seed 2 passed in 308 s, with 11,138 ballots. It is the only run of this form. |

In that run, 23 of the 42 devices got a receipt after the line, 13 after a reload there, and 2 met the close in it. No run that was judged broke a promise.
The first try was stopped with 13 members still waiting. The lying authority has no certificate for browsers, so it lies to them only through its masks. No replica lies.

### Findings

| | fault | how it was found |
|---|---|---|
| 1 | **A crowd that could not get its hellos slept while the servers were idle.** 1,500 members made 8,627 failed hellos in 20 s. Then 635 spent a turn on a replica's look-up, and for 25 s the servers gave 41 receipts. | Real processes, at `2f79c06` |
| 2 | **Her gap between probes grew to 240 s, whatever the deadline.** After an outage of 300 s, three lying sealers held her for 675 s more. The default grace is 300 s. | The real errand in a scripted world, at `2f79c06` |
| 3 | Members could crowd the links between authorities through `/mask`, and so put an honest one on standby. | Reading. Bounded in `ba6d790` |
| 4 | A lying replica counted towards the authorities that do not recognise her code. | Reading. Fixed in `740d389` |
| 5 | A sealer that hid an extension could give her a ticket dated after it, unnoticed. | Reading |

Her budget was rewritten afterwards, in `a42b9314`. The liars of finding 2 then held her for 123 s at most. Findings 1 and 5 were not tried again.

### What was run

Each of the 17 scenarios passed with the stricter judge, at various commits after `2f79c06` and load averages of 60 to 120. There was no whole pass on one commit. Three failed first:

- `backlog-deadline` had too short a line at the gate, for finding 1. It now has 1,500 more members, who are greeted beforehand.
- `early-close` had a standby slot in one ballot that was judged, at the lowest priority on a busy machine. That is the tenth pass's finding 4. It passed unchanged later.
- In `backlog-close` two paused replicas were woken early and died, in the second in which the shell that had started the check ended. The cause was not established.
  It passed twice when started with `setsid`, and the check now gives a dead node's exit status.

## The twelfth pass

A twelfth model that wrote none of Quorate ran the harness unchanged at `d420fbc1`, each scenario once. This too is model-run and model-reviewed.
**All 17 passed**, four at a time on 32 cores, in 501 s with the build. They made 46,501 ballots and 534,216 recorded requests.
Two new seeds with browsers then passed, which makes **67,711 ballots in all**. `quorate coercion`, `secrecy` and `secrecy --second-ballot` passed too.

| scenario | ballots | with a standby slot | seconds |
|---|---|---|---|
| `extension` | 3,670 | 264 | 144 |
| `crashes` | 2,608 | 1,389 | 148 |
| `overload` | 6,123 | 1,431 | 166 |
| `clocks` | 7,300 | 4,634 | 181 |
| `liars` | 2,117 | 1,918 | 76 |
| `backups` | 2,229 | 103 | 116 |
| `lost-disks` | 2,883 | 1,106 | 100 |
| `backlog-deadline` | 2,513 | 0 | 153 |
| `backlog-close` | 1,201 | 24 | 67 |
| `empty-quorum` | 2,287 | 0 | 96 |
| `bad-sectors` | 2,504 | 85 | 124 |
| `damaged-disks` | 2,196 | 191 | 98 |
| `damaged-at-start` | 1,829 | 159 | 68 |
| `deadline` | 2,170 | 0 | 121 |
| `few-authorities` | 1,067 | 947 | 66 |
| `amendments` | 2,562 | 0 | 81 |
| `early-close` | 1,242 | 0 | 62 |
| `browsers-6` | 10,304 | 9,659 | 331 |
| `browsers-5` | 10,906 | 6,654 | 359 |

Of the 84 devices in Chromium, 43 got a receipt after the line, 20 after a reload there, and 2 met the close in it.

### Findings

Both came from reading the last two changes to her purse, and were reproduced with the real client in a scripted world. No scenario showed either.

| | fault | after `cbeb1b55` |
|---|---|---|
| 1 | **The last call came too late for a member with no ticket.** Her tries were free before the grace period ended, but she needs a ticket before the deadline. After minutes of silence, 374 of 1,000 members said no hello in its last 30 s. | None of the 1,000, even in the last 10 s |
| 2 | **A check of the hours that she could not afford looked like good news.** With every node gone after the deadline, the page kept its spinner for her post and did not ask the mirror. That last step is by reading. | Each check reports the silence |

By reading, a lying sealer's ticket from after the deadline still costs her the earlier last call, since she then has a ticket.

**No scenario has passed at `cbeb1b55`.** `deadline`, `extension` and `backlog-deadline` were started once, at a load average of up to 300 from other work.
All three failed in set-up, before any vote, because the nodes were not up in time. They were not run again.

### What the judge does not cover

- The purse: its bound, the last call, and a finished ballot's `f + 1` replicas. No scenario has an outage of minutes before a deadline.
- The signatures in a proof of no ballot. The judge checks only that the final log is closed and has no ballot of hers.
- The exact cap on revocations, which no scenario reaches, and blocks written by an earlier release.
- That a ballot sealed at review is never saved or posted without Cast. Members change their answers, but none walks away, or reviews for 30 minutes.
- Leaving slow sealers, the bound on fetches, tickets from a sealer that hides an extension, and the time for which liars can hold her.
- As before: the cryptography, a real fork, partitions, power loss, and organisations of several processes.

## The thirteenth pass

A thirteenth model that wrote none of Quorate ran the harness unchanged at `4838204f`, each scenario once. This too is model-run and model-reviewed.
**All 17 passed**, four at a time on 32 cores, in 444 s, with **48,011 ballots in all**. No browser was run, and nor was the later change to `DeadlineSigner` in `94d6ec5f`.

Reading the changes to `Standing` showed no fault in Java, and **one in the browser, which is open and was not reproduced**. There `deadline()` is wall-clock time,
but `tooLateAt` compares it with `now()`, which can stand still while a device sleeps. After a sleep of 40 s, a member with no ticket and an empty purse gets no last call before the deadline.

| changed test | judgement, by reading |
|---|---|
| `ErrandTest`, four tries before she is too late | Stricter: the same limit, in three cases instead of one. |
| `HostListTest`, 25 hosts | As strict. `d420fbc1` cut the list from 28 to 25, and left the test behind. |
| `election.test.ts`, the latecomer | Every assertion is kept, but she can no longer arrive before her server knows of the close. At `4838204f` it waited for three killed authorities too; `94d6ec5f` waits for the four that are up. |

The code fits the explanation of that test's one timeout in CI, whose log was not read. A server polls for the close once a second, and greets her until it knows.
Her page then shows the ballot and asks again after 120 s, while the test waits 60 s by default.

## Version 3, liars and an upgrade

Another model that wrote none of Quorate listed the documents' promises, and extended an earlier model's harness and Python judge, which are not in this repository. This too is model-run and model-reviewed.
Each run had 7 authorities and 10 replicas on seven shared cores, with uneven arrivals of about 20 a second. The times are no measure of speed.
**In all six runs, with 25,647 ballots and 417,767 recorded requests, the log held exactly the receipted ballots, there was one history, and the tally was the members' answers.**

A *full close* puts the authorities on one core, adds a crowd of 400 to 900, and runs `quorate close`. The last column counts members at home who had pressed Cast and were waiting when that command began.

| commit | faults | ballots | refused by the close |
|---|---|---|---|
| `63fd38cb` | Begun on 0.5.0 and upgraded under load, with amendments and saved ballots from before. Three sites killed and put on empty or old disks, then three paused, then three cut off. The board down for 15 s just before the close | 3,547 | 0 of 337 |
| `63fd38cb` | Sections and weights. Seven moves: one had no spare, two lost to her own ballot, and one was killed with no quorum and run again. Replicas restart while three are down. A full service loses two sites. A full close with three sites down | 6,504 | **52 of 805** |
| `63fd38cb` | Three authorities and three replicas tell the drills' 16 lies in turn. Equivocators reach both halves of a split. A full close. The audit excluded exactly the three liars | 3,055 | **19 of 320**, at the limit |
| `f4fc382e` | Sites 60 ms apart. Three sites killed, paused and cut off. The board restarts, then every node. No quorum, too few authorities, and many short faults. A full close with three sites down | 5,879 | **1 of 672** |
| `f57515be` | Sections and weights. Replicas restart while three are down. A full close with three sites down | 4,744 | 0 of 800 |
| `f57515be` | The upgrade again, and the board down for 15 s just before the close | 1,918 | 0 of 214 |

### Findings

1. **The officer's close refused members who had pressed Cast and had reached live servers**, after 82 s of its 300 and with no warning. A starved server's greeting named itself as slow, so she left it and slept for 11 s, and no server counted her.
   Of 33 such greetings long after Cast she left 31. After the fix of [B670](bugs/B670.md) she left none of 198, and nobody was refused. That is one run, whose close took 129 s.
2. **Open: a full service with three lying authorities did not serve the longest wait first.** Nineteen members waited 305 s, until the command's limit, while 186 who came at least a minute later got receipts. The command did warn.
   Receipts fell to 10 in 30 s, and then ran at about five a second. In the three traces that were read, hellos timed out at 3 s. After 15 s or more in a line, her commit timed out at 8 s, at honest servers too, and she began again.
   Seven authorities on one core is extreme. It was run once, before B670's fix, and the liars' share in it is not known.
3. A member with no ballot yet is slow to find a service that has returned with only four authorities. One tried the three dead ones in turn, which cost her 35 s. She got her receipt.

### The judge can fail

Seventeen faults were planted in the second record, one at a time. Among them were a missing signature, a changed answer, a ballot with no receipt, a fork, a false refusal, a ballot in the wrong section, and a member whom the close cut off.
The judge found 16. **It missed an early result**, since it did not check the time after an officer's close. With that check added it found that one too, and the earlier records were judged again, with the same outcome.

Not tried: browsers and the upgrade's steps for pages, paper, the desk, the device check, memory snapshots, power loss, slow or full disks, wrong clocks, a deadline's close, a restore, organisations of several processes,
more than f liars, the cryptography, and high rates.

## Before release 0.6.0

A model ran every scenario, one at a time on each set of cores, while other work shared the machine. Each has a pass, with **106,846 ballots in all**. Three of the old ones failed first.
`1f756219` stands for that commit's harness before it was rebased, on nodes that had B752's fix.
Six passed again at `4ea994f7`, after the changes to the close and to the servers' line: `overload` (7,925 ballots), `extension` (4,907), `liars` (3,051), `backlog-close` (1,181), `amendments` (7,542) and `deadline` (2,194). None ran on a later commit.

| scenario | commit | cores | ballots | with an escrow slot | seconds |
|---|---|---|---|---|---|
| `overload` | `7191dd6e` | 9 | 9,121 | 16 | 174 |
| `damaged-disks` | `7191dd6e` | 5 | 7,501 | 462 | 156 |
| `backlog-deadline` | `7191dd6e` | 9 | 2,099 | 12 | 132 |
| `damaged-at-start` | `7191dd6e` | 5 | 7,649 | 29 | 161 |
| `empty-quorum` | `7191dd6e` | 5 | 11,672 | 818 | 223 |
| `bad-sectors` | `7191dd6e` | 5 | 10,142 | 234 | 201 |
| `backlog-close` | `7191dd6e` | 9 | 2,049 | 22 | 110 |
| `lost-disks` | `7191dd6e` | 12 | 4,189 | 1,378 | 105 |
| `liars` | `7191dd6e` | 9 | 6,927 | 6,437 | 186 |
| `backups` | `7191dd6e` | 5 | 5,773 | 38 | 221 |
| `extension` | `7191dd6e` | 12 | 4,939 | 563 | 144 |
| `deadline` | `7191dd6e` | 12 | 2,177 | 3 | 154 |
| `amendments` | `7191dd6e` | 7 | 6,551 | 7 | 135 |
| `clocks` | `7191dd6e` | 12 | 7,567 | 924 | 145 |
| `greedy-liars` | `7191dd6e` | 12 | 3,669 | 1,918 | 457 |
| `early-close` | `1f756219` | 7 | 2,109 | 0 | 83 |
| `paper-and-devices` | `1f756219` | 7 | 2,881 | 1,400 | 104 |
| `few-authorities` | `1f756219` | 7 | 1,124 | 941 | 100 |
| `crashes` | `1f756219` | 12 | 8,600 | 4,612 | 183 |
| `deadline-outages-61` | `1f756219` | 12 | 107 | 1 | 345 |

| failed at `7191dd6e` | ballots | cause | what was done |
|---|---|---|---|
| `early-close` | 1,261 | Twelve cold JVMs and a build shared five cores, and the first 60 receipts took 16 s. By then more members had arrived than the minimum turnout, so the "early" order was a rightful one. | At most 500 now arrive before that order, however slow the start. |
| `few-authorities` | 1,092 | It closes with three authorities left, when nobody can finish a ballot. Since B681 `quorate close` waits five minutes for those members, as it should, and the harness kills a command after two. | It gives `--now`, which is the close that it was written for. |
| `crashes` | 15,989 | On five cores, receipts resumed 47 s after six cold starts and 55 s after seventeen, and the roll ran out. The judge found no broken promise. | Nothing. It was run once more, on twelve cores. Whether 0.5.0 recovers sooner on five was not measured. |

Since B681, most scenarios' close waits for members, so it meets fewer ballots in flight than it did.

### Paper and the device check

`paper-and-devices` is a scenario here, and no field of a workload, because both features are commands that people run, and this harness already runs commands. The drill makes its election without them.
Its paper officer counts the envelopes that `paper sort` tells her to. The judge does not ask which those were: it adds the papers of senders who have no ballot in the log, and compares the totals.
In the passing run all 40 senders who tried online got in, so 20 envelopes counted, and none lost to the close. The first run failed through the scenario's own mistake, of printing letters after the close.
It has one pile, no weights, no withheld question and no browser.

## The promises of 0.6.0

A model that wrote none of the product recorded four elections at `b2348193`, each once, with 7 authorities and 10 replicas. Members used the product's client library, and the checker shares no code with the product.
Up to four elections shared nine cores with the whole test suite, at a load average of 90 to 335 on 32 cores.

| faults | close | ballots | requests |
|---|---|---|---|
| Kills, also of all 17; pauses; a one-way cut; old folders put back | by the deadline, with three of each down | 4,524 | 90,979 |
| All 17 data folders lost in turn; then a burst of 1,200 on authorities that were stopped 80% of the time | early, with 1,472 attempts open, of which it turned none away | 4,960 | 73,533 |
| Two authorities and two replicas lie in 11 ways, and one more of each fails | by the deadline; both wrong openings were excluded | 1,699 | 27,005 |
| An upgrade from 0.5.0 at 405 receipts and 23 open attempts; then four folders lost | `--now`; the result waited for a fourth authority | 1,305 | 20,381 |

Every receipted ballot was counted and no other, every head was of one history, and each tally equalled the members' answers.

One check failed: a look-up should be answered in about 2 s. Of 18,126 timed look-ups and posts, 245 look-ups took over 4.5 s, and the longest 10.5 s. Nearly all came soon after cold starts.
They were timed at the client, which was short of CPU too, so the cause is not established.

The checker first raised false alarms, since it did not know version 3's entry types, 7 and 8. It was mended, and the same records were checked again. It found all eight faults that were planted in a record.

Not checked: a real fork, secrecy, receipt-freeness, the peak rate, power cuts, full, slow or damaged disks, clocks, restores, extensions, notices, sections, paper and the page, and so the upgrade's two steps for the site.

## The standing service, and crowds on seven cores

Model-run and model-reviewed, on seven cores of a machine that other work kept busy. Each row is one run.

| run | commit | outcome |
|---|---|---|
| Five votes at once on five hosts, two of them through `desk run` | `9977ba8d` | 1,703 ballots, with no loss or wrong answer |
| `backlog-deadline` | `49909085` | Passed, with 911 receipts |
| `backlog-close` | `9977ba8d` | Passed, with 1,747 receipts |
| `crashes`, at 20 voters a second in place of 80 | `219dc8d6` | Passed, with 6,847 receipts |
| `overload` | `9977ba8d` | **Failed.** After its 120 s, 2,365 of 12,426 visits had no answer |
| `greedy-liars`, at 20 a second, beside `crashes` | `219dc8d6` | No verdict. `status` heard 2 of 17 nodes in the first round, with over 80 threads waiting for the cores, and the run was stopped |

**The hosts** were killed with SIGKILL one, two and all at a time: during the set-up, under load, just after signing an extension, at the deadline and at the close. The desk was killed once.
Codes were replaced meanwhile. Each vote's requests and replies were judged alone, by a checker that shares no code with the product. It found all 17 errors planted in a record, among them another vote's receipt and result.
One plant was first missed, and was corrected: it listed as waiting a member who had not yet voted. Two quiet votes counted with nobody asking. The list of who voted matched the receipts, and `report --check` passed.

- After all hosts restart, their votes wake a few at a time. Every busy vote gave receipts again within 18 to 29 s. Members of a quiet one waited 30 s after the last restart.
- The desk printed a member's id when an outage held up her new code. [Personal data](../docs/personal-data.md) now lists that.
- Not played: more votes than places, erasing, limits, rehearsals, notices, run-offs, liars and cut links at hosts.

**`overload`** gave no wrong receipt or refusal, and its line kept moving, at 11 to 26 receipts a second from seven authorities on one core. The cause is not established.
Members already waited before the crowd came, and the generator ran out of its 20,000 files. In 15 s of one authority's profile, compiling took 25%, handshakes 11% and the counter's verifying 10%.
The scenario has passed before, with 6,123 ballots.

### `overload` in turn with 0.6.0

Release 0.6.0 (`250c66c7`) and `21948d9a` ran in turn, three times each, on an AMD EPYC of family 25 without AVX-512 that ran nothing else. Each cell has the runs in order.

```sh
ulimit -n 20000
timeout -s KILL 214 taskset -c 0-6 ./quorate drill independent --out check-run overload
```

In both builds `Electorate.note` also printed each visit's outcome, start and end. A script read each process's files and threads from `/proc` every 2 s.
The *backlog* runs from the confining of the authorities to one core until at most two visits are left. A visit includes her reading, which for 1,500 members is up to 10 s before the backlog.

| | 0.6.0 | `21948d9a` |
|---|---|---|
| Visits with no answer after the scenario's 120 s | 0; 0; 0 | 0; 0; 0 |
| Of those 120 s, used | 64; 56; 58 | 76; 78; 87 |
| Verdict | none; passed; passed | none; passed; none |
| Receipts, with those before and after the backlog | 11,777; 9,746; 9,286 | 9,271; 9,243; 11,733 |
| Most visits at once | 5,304; 5,192; 5,212 | 5,221; 5,200; 5,358 |
| The backlog, s | 73; 65; 67 | 85; 86; 100 |
| Its receipts a second: mean | 74; 83; 81 | 65; 64; 59 |
| From 10 to 40 s | 79; 87; 82 | 108; 97; 100 |
| From 40 to 60 s | 81; 92; 89 | 33; 36; 35 |
| Longest visit, s | 81; 75; 76 | 93; 94; 107 |
| TCP connections that all processes opened in the backlog | 45,794; 42,871; 44,395 | 34,583; 35,970; 38,027 |
| The generator's open files, at most, as sampled | 9,918; 9,047; 8,691 | 18,137 in each |
| It reported that it had run out of files | never | in each run |
| Authorities' CPU in the backlog, s | 73; 66; 70 | 85; 85; 102 |
| Of that, compiling | 20; 19; 20 | 22; 22; 27 |

The three runs with no verdict were killed at 214 s, after everyone in the crowd had her answer.

**The failure did not recur on quiet cores, but the new build is slower in every run ([B2740](bugs/B2740.md)).** It leads for 40 s, and then falls to about a third of its rate for 20 s.
Compiling does not explain the gap, since it takes 26 to 29% of the authorities' CPU in both builds. The generator holds twice the files, and runs out of them only in the new build.
By reading, `Dialer` gives that error when a crowd reaches its own limit on sockets, which would explain the equal peaks.
Whether that causes the fall is not shown, since no run had a higher limit. Nor is it shown why the failed run, on a shared machine, was slower still.

### `overload` with enough files

With no lights a member may wait in seven lines, so 5,200 of them need more files than one process has. The crowd of 3,000 now has two processes of its own, which pass all that they see to the same judge.
The nodes are watched from a thread of their own. On three cores the crowd had delayed those requests by up to 11 s, so the scenario never saw its line, and stopped. No count, time or limit has changed.

One run had three cores of a busy Intel Xeon, with the steady arrivals cut from 80 to 35 a second to fit them. It passed, with 9,504 receipts, and used 89 of its 120 s. No process had more than 7,233 files.
The members' processes were short of CPU, so they made fewer connections than on seven cores: about 15,000 at once. The log's size and one authority's `/metrics` were read about every 5 s.

| seconds from the authorities' confining | ballots logged a second | that authority's handshakes a second | callers in its line at the start |
|---|---|---|---|
| 18 to 71 | 105 | 28 | 513 |
| 81 to 104 | **7** | **62** | 1,489 |

**So the fall is not the harness's.** Only 163 ballots were logged in the second span, so nearly all of that line was hellos that members had left. The authority made 3.9 handshakes for each of its seventh of the backlog's ballots.
The scenario has not run with this harness on seven cores.

**What failed.** With all nodes in one JVM on one core, 5,200 lean members with no lights cleared in 45 s, with 5.3 handshakes each. With that JVM stopped half of the time, receipts all but ceased, whether or not members closed what they left.
Its nodes then shared one limit of 20,000 files, for over 30,000 connections, so those two runs say nothing of separate servers.

## The register's journal: three losses in every order

A model that wrote none of the journal lost the board, the registrar's disk and three authorities' disks, and repaired them by [the manual](../docs/recovery.md) alone. Its harness is not in this repository.
Each run was one election of 7 authorities and 4 replicas, as real processes on three shared cores. Members voted on the product's client, one every 2 s, and some raced their own change.
Meanwhile the registrar ran one command after another: replacements, lists of six, late members, revocations, readmissions and corrections. She repeated any that failed.

| lost | how | repair |
|---|---|---|
| The board | Ballots paused while the mirror was made. Changes went on for 6 to 14 s, and then every replica lost its disk | `replica restore` from that mirror |
| Her disk | Her running command was killed. With two registrars one or both lost theirs | The backup from before any change |
| Three authorities | Any three lost their data and the folder beside their keys | They started empty |

After each order the judge compared its own notes with one replica's `/credentials` and with each registrar's `roll waiting`. Each person had to have just her last confirmed code, or the one that had voted, or none if she was revoked.
No good code could be nobody's, or go to two people. The ballots had to be the receipts, and every address the last confirmed one.

| registrars | commit | the six orders | confirmed changes | commands killed | restores | receipts | faults found |
|---|---|---|---|---|---|---|---|
| One | `bac550b7` | Once with no repair until all three were lost, and once with a repair after each | 87 | 12 | 9 | 245 | none |
| Two | `c34220d4` | With no repair until all three were lost | 26 | 5 | 6 | 120 | none |

In three of the first run's later rounds, two replicas lost their disks while ballots were in flight, in place of all four. They rebuilt with no restore. No restore was refused.
In the end the 21 people whose codes had changed in the second run tried every code that they had ever had. None got a second receipt, and the result was the sum of all 137 receipted answers.
The first run did not reach that verdict, since the harness forgot `--yes` at the close. In both runs the judge found three planted errors: a wrong address, a wrong last code and a receipt with no ballot.

**The load was light**, since the cores were short: from none to 18 changes in a round. A long list was played apart, by the script of [B1703](bugs/B1703.md) without its export. The board was lost in the middle of 800 replacements, and was restored. The list was finished, and of three members tried, each old code was refused and each new one voted.
A third run, with two registrars and a repair after each loss, passed one order and then stuck. The harness had no answer to a doubt about a readmitted member, whose generated name was one letter from others'. It was not repeated.
Not played: ballots in flight when every replica is lost, which [the limits](../docs/limits.md) exclude, and the help desk, sections, liars and power cuts.

## The promises of 0.7.0

A model that wrote none of the product recorded what members, readers and the registrar sent and got back from real processes. Members used the product's client library, and seven in eight of those at home read lights.
The checker is Python, shares no code with the product, and is not in this repository. Each run was made once, on up to eight cores of a shared Intel Xeon, with the scalar arithmetic.
A power cut also took back the writes that had not been synced.

In each of the first five runs the registrar replaced, moved, revoked and added members while some of them voted. Some of her commands were killed and run again. Two copies of her file corrected addresses at once.
She often lost her file, and went on with the copy from before the first change. At the end that copy had to show every confirmed correction.

| run | commit | faults | ballots | requests | verdict |
|---|---|---|---|---|---|
| Three votes on 7 hosts | `52588189` | Two hosts at a time: full disks, stops, a one-way cut, lost data, power cuts. Two power cuts of all | 2,092 | 62,855 | Exact tallies. Two checks of time failed |
| Two restores, with 7 authorities and 4 replicas | `52588189` | Three replicas and three authorities lost their disks during a list of 30 replacements. Later three replicas lost theirs after the third opening | 970 | 16,152 | Every check held |
| Two crowds, at 7 authorities on one core | `ea317701` | 1,200 came within seconds, and three authorities and a replica failed. 800 more came just before the deadline, and two nodes were paused | 2,305 | 31,158 | Every check held. Nobody was shut out |
| Three votes on 4 hosts | `ea317701` | One host at a time: lost data, a stop, a full disk, power cuts. One power cut of all. One vote was extended with a signer down, and one was closed early | 1,448 | 33,639 | Exact tallies. One check of time failed |
| 7 authorities and 7 replicas, in 19 processes | `ea317701` | Twelve rounds: kills, pauses, power cuts, cut and flapping links, and full, slow, old and lost disks. A power cut of all during the count | 783 | 19,471 | Every check held |
| A replica returns to a quiet log | `ea317701` | It was cut off three times and paused once | 66 | 390 | Every check held. It had the newest head within 0.7 s |
| `greedy-liars` | `ea317701` | The scenario's own | 10,235 | not counted | **Did not pass**, and its record was not judged |
| `liars` | `ea317701` | The scenario's own | not counted | not counted | None. The cores' time ran out just before its audit |

In the first six, every receipted ballot was counted and no other, and every head was of one history. No refusal was false, nobody voted twice, and no confirmed change to the roll was lost.

**The checker can fail.** It found all 17 errors that were planted in a record, one at a time, in two records. They include a changed answer, an early result, a false "no ballot yet", a head that goes back and a lost correction.

**The checks of time.** A look-up may take 4.5 s and a bare post 11.5 s, timed at the client.

- On 7 hosts, 845 of 11,065 took longer. The run shared its cores with the next for its second half, and they were full. Posts through one authority then took up to 17 s.
  One member pressed Cast 1.7 s before the deadline, and her ballot was not ordered within the 30 s of grace. She was told truly that voting had closed. An extension of that vote had been refused, since the harness gave a short id.
- On 4 hosts, 300 of 7,891 took longer. All were sent in the first 7 s of the load, while the hosts and three cold clients shared three cores. That run then got seven cores, and none was late again.

So no run on hosts has held these limits from start to end. Short cores are the likely cause, and that is not shown.

**One alarm was the checker's.** A `roll replace` was killed after the board had taken its changes, and before it had written its file. Run again, it replaced those four unprinted codes too, as [the manual](../docs/while-voting.md#codes) allows.
The checker now allows that only after a kill, and only if the unprinted code was revoked for the printed one.

**In the crowds,** the median wait from Cast was 52 s for the 1,871 members who read lights, and 28 s for the 267 who read none. The longest was 118 s. So a member who ignores the lights passes those who wait at home.

**`greedy-liars` failed in two ways,** and the release did not mend the second. Members got receipts, `audit` and `extend` succeeded under every lie, and the honest authorities had the result.

1. It expected `status` to exit with 0. With three liars of each role no margin is left, so this release exits with 3, as its manual says. `33660a1f` lets it take either, and this check did not run it again.
2. After the count it waited 60 s in vain for a former liar to serve the newest head ([B2900](bugs/B2900.md)). Its restore was therefore not played.

**Three more scenarios were run afterwards by one of the authors,** on the same product code, and on eight cores that the test suite also used.

| scenario | verdict |
|---|---|
| `liars` | Passed, with 11,241 receipts |
| `overload` | Passed, with 10,396 receipts |
| `outages-1` | **Failed,** with 14,920 receipts and one complaint. `Comparison` takes the status 3 for a refusal, where it means that voting goes on with no margin. It was [mended after the release](#two-scenarios-mended-after-070). Two earlier runs met our time limits, the first because a plain `close` rightly waits while too few authorities are up |

**Not checked:**

- The peak rate, long links, floods, and the order within a crowd.
- A real fork, secrecy, receipt-freeness, wrong clocks, damaged bytes and upgrades.
- The voting page, the desk, mail, the control room, rehearsals and the report.
- Two registrars, `roll repost`, and the loss of more than three journals.
- A host's limits, erasing, page and lost keys, and more votes than places. One vote was left idle for longer than `--awake-seconds`, but nothing checked that it slept.

## Two scenarios, mended after 0.7.0

**The exit code of `status`.** `Comparison` took every code but 0 for a refusal. `backups` and `empty-quorum` would likewise have taken 3, or a crash, for the refusal that they expect. `StatusExit` now owns the codes' meaning, and any other code ends the scenario.

| state | code expected |
|---|---|
| Voting, with nodes killed, paused or cut off, or replicas that cannot call | Exactly the one for the nodes that are left: 1 with too few, 3 with just enough, and otherwise 0. With 0 or 3, members must get receipts |
| Voting, with authorities that cannot call, or wiped nodes that are not yet healthy | From the code without those nodes to the code with them, since they may work |
| Counting | 1 only while readers get no result. 3 only if the healthy nodes have no margin, and then 0 once readers get the result |
| Three liars of each role that answer nobody | 3. In the round of `junk-batches` they do answer, so 0 is allowed too |
| A quorum of replicas is `joining` | 1 |

**`greedy-liars`** needed two changes to the product, and none to its liars or limits. The fix of [B2900](bugs/B2900.md) let it reach its restore, which then took too long ([B2940](bugs/B2940.md)).

These are all the runs, by the changes' author, on eight cores of a busy Intel Xeon. Tests or another scenario shared those cores at times.

| scenario | code | verdict |
|---|---|---|
| `greedy-liars` | Before B2940's fix | **Failed** in 800 s, with 9,465 receipts. Its one complaint was that `replica restore` was killed after 120 s |
| `outages-1` | Before B2940's fix | Passed in 670 s, with 14,364 receipts |
| `deadline-outages-1` | Before B2940's fix | None. It was stopped during its set-up, to free the cores |
| `greedy-liars` | `31f8cabe` | Passed in 751 s, with 9,207 receipts. The restore took 86 s, and the mirror before it 105 s of its 120 |
| `deadline-outages-1` | `31f8cabe` | Passed in 305 s, with 345 receipts |
| `empty-quorum` | `31f8cabe` | Passed in 184 s, with 8,791 receipts |
| `backups` | `31f8cabe` | Passed in 237 s, with 4,226 receipts |
| `outages-1` | `31f8cabe` | **Failed** in 171 s. The shell that had started it ended while five nodes were paused, and just those five then ended by SIGHUP. Linux sends that to a process group that is orphaned while a member is stopped |
| `outages-1`, under `setsid` | `31f8cabe` | Passed in 558 s, with 10,755 receipts |

## The promises, checked again after 0.7.0

A model that wrote none of the product used the checker of [0.7.0](#the-promises-of-070), with its checks and limits unchanged, on `145c05eb`. Each run was made once, alone on twelve cores of a shared Intel Xeon, with the scalar arithmetic.
Members came at 3 to 5 a second for each vote, while the registrar changed the roll.

| run | faults | ballots | requests | verdict |
|---|---|---|---|---|
| 7 authorities and 7 replicas, in 19 processes | Thirteen rounds: kills, stops, pauses, power cuts, cut and flapping links, and full, old and lost disks. Two nodes were paused over the deadline. A power cut of all during the count | 1,002 | 21,384 | Every check held |
| A restore, with 7 authorities and 7 replicas | Five replicas lost their disks. One replica and one authority were silent, and one of each ran for 1 s in 6. Those four were named in `--without` | 637 | 14,087 | Every check held |
| Three votes on 7 hosts | Fourteen rounds, of two hosts at a time or of all. One vote was extended with a signer down. One slept, woke during a cut, and was closed early | 2,607 | 50,742 | Exact tallies. **Two checks failed** |

In all three, every receipted ballot was counted and no other, and every head was of one history. The checker found all 17 errors that were planted in the first run's record.

**The restore heeds a slow node that it may go without.** Only the slow replica and the silent one had the last 15 receipted ballots. A mirror from before those was refused in 31 s, on the slow replica's word.
With nobody named, the restore refused in 27 s, for the silent authority. From a new mirror, seven commands took 79 to 87 s and printed one root. The silent replica later woke on its old folder, and joined the restored board.

**The two failed checks:**

1. An authority answered `/health` with 200 while its host had been cut off for 8 s. It had just woken ([B3010](bugs/B3010.md)).
2. Of 6,502 timed requests, 25 look-ups took over the limit of 4.5 s, and at most 5.6 s. All were sent in the first 1.5 s of the load, when the twelve cores were full. None was late afterwards, under any fault.

That opening was played twice more, for 14 s with no faults, to find the cause. The slowest look-ups took 5.6 s and 4.2 s. In the second, a client in Python also waited up to 3.9 s, so the cold Java client is not the whole cause.
No full run on hosts has yet held the limit from its first second. To tell slow hosts from short cores, the clients need cores of their own.

**Not checked:** liars, wrong clocks, crowds, the peak rate, secrecy, the page and the desk.

## Not covered

By the first seven passes:

- Power loss. SIGKILL keeps the page cache, so a missing sync would not show here.
- More than f lying replicas, and so a real fork and the authorities' halt. Partitions in which both sides keep
  talking, and skewed clocks.
- Shards, high rates, large rolls and the published figures. No run was meant to reach the bound of 1,024.
- Whether the quota holds back honest replicas in a long overload.
- The cryptography, secrecy against colluders, receipt-freeness and key erasure.
- Browsers other than Chromium, or one that refuses storage. The second verifier.
- Clients that stop reading, against a node with a heap larger than 512 MiB, over HTTP/1.1, or while a large log is counted.
- The systemd units, the checks on member lists and election files, and translations.
- A damaged roll or table, and restoring a node from a backup of its keys.

At `26d671d`, which shortened her longest gap, the code's author ran `deadline`, `backlog-close`, `backlog-deadline`, `overload` and `liars` with the harness unchanged. All five passed.

At `8f13bab2`, with hedging and overlapping rounds, 17 of 18 scenarios passed, four at a time on 20 cores. `greedy-liars` failed with a false alarm, which is not mended.
The harness copies the "final" log once the honest authorities have opened, and here two more openings came seconds later. Every complaint is of those two heads, and the roots of
sizes 3,387 to 3,389, recomputed from the saved tiles, are one history. `ScenarioRun.finish` should copy the logs after the last head that it judges. Run alone on an earlier commit, the scenario had passed.

`greedy-liars` now waits for the liars' own openings before it copies the log. It then passed at `2a7553f4`, in one run with 4,066 receipts.
