# What the simulator found

> The board has two simulators. The quick one runs the sequencer and the workers' acks. The other runs [whole replicas](#whole-replicas).
> It also runs [whole elections](#whole-elections). Casting has [a simulator of its own](crowd-in-virtual-time.md).

## Why it runs the files too

The sequencer's promises rest on the order of writes, syncs and sends. So the simulator does not stop at the
consensus core. It runs `SequencerCore`, the whole sequencer but its threads, on a disk in memory that fails before or
after any write and tears what was not synced. Only the signatures are fake. A seed costs about 26 ms of CPU.

The checker does not wait for a fork. It counts honest votes, assumes that the liars sign everything, and fails as
soon as two conflicting certificates *could* be made. That way the liars need not be clever.

## 100,000 seeds

Seeds 0 to 99,999 ran three times, with fixes between. The first run failed 3 seeds, the second 1, and the
third none. The third went through 3.3M rounds, 13.2M entries and 216,268 lost disks, in 44 minutes of CPU.
No run had two honest logs differ, lost a committed entry or signed a wrong head.

| runs | count | simulated ms from healing until all is certified: p50 | p99 | max | limit |
|---|---|---|---|---|---|
| no liars, up to `f` left down | 37,043 | 684 | 1,928 | 2,947 | 3,000 |
| liars who go on lying | 50,448 | 514 | 1,547 | 3,256 | 10,000 |
| `f` liars, a lost disk, and a grace of 8 s | 12,509 | 645 | 8,058 | 9,618 | 26,000 |

These times include a simulated worker's 1 s between resubmissions, and leave out the start of a process.
217 times a replica nullified a round whose finalize vote it had lost with its disk, which is
[the one exception](restart-recovery.md) to never signing twice.

### On version 2

The simulator now runs the workers' code for acks too. Seeds 0 to 99,999 **all passed** at `97da898`, and again at `919308d` with the same
totals: 4.5M rounds, 13.1M entries, 214,686 lost disks and 194 forgotten finalize votes. The first took 58 minutes of CPU. Each was split
over eleven machines, so the percentiles are ranges over the parts.

| runs | count | simulated ms: p50 | p99 | max | limit |
|---|---|---|---|---|---|
| no liars, up to `f` left down | 37,043 | 875–896 | 1,661–1,870 | 2,923 | 3,000 |
| liars who go on lying | 50,448 | 799–816 | 1,439–1,524 | 3,310 | 10,000 |
| `f` liars, a lost disk, and a grace of 8 s | 12,509 | 807–850 | 7,871–8,062 | 9,064 | 26,000 |

### With [fewer rounds](fewer-rounds.md)

Seeds 0 to 99,999 **all passed** at `97e0c90`: 4.3M rounds, 13.1M entries, 214,812 lost disks and 171 forgotten finalize votes. The longest times
from healing were 2,809 ms with no liars, 2,627 with liars, and 9,066 with the long grace.

### With [a shorter pace](the-boards-cost.md)

One seed failed at `9f1a4dc7`. In seed 20948 two replicas waited out 1.6 s for a dead leader, since its round came after `n` that they had given up early.
With that fixed, seeds 0 to 99,999 **all passed** at `e5b995c9`: 4.4M rounds, 13.1M entries, 214,373 lost disks and 168 forgotten finalize votes. The longest times
from healing were 2,940 ms with no liars, 2,409 with liars, and 9,038 with the long grace.

### After the fixes to 0.4.0

Half of these seeds had short stretches, in turns of 2,500. Those found [B152](bugs/B152.md), [B153](bugs/B153.md) and [B256](bugs/B256.md).
Seeds 5,000,000 to 5,099,999 then had one failure, which was [B258](bugs/B258.md). With that fixed, 100,000 from 6,000,000 on **all passed** at `42313e21`.
So did 100,000 from 7,000,000 on, with the first fix of [B262](bugs/B262.md). 1,000 seeds of whole replicas, from 30,000 on, passed with the fix of B256.
Of 100,000 from 9,000,000 on, one failed at `93dfcc83`, which was [B401](bugs/B401.md). With that fixed, 99,997 of 100,000 from 10,000,000 on passed at `5408f705`. The three others were late by up to a second, which is [B408](bugs/B408.md).
1,000 seeds of whole replicas, from 60,000 on, passed at `0956f9ad`. That simulator now also empties files and puts back snapshots, and finds its 16 planted bugs.
With [overlapping rounds](overlapping-rounds.md) and five more lies, the first seeds from 20,000,000 on found [B600](bugs/B600.md). With that and B408 fixed, all 12,500 from 23,000,000 on passed, and 200 of whole replicas from 70,000 on.
A reviewer ran 5,535 from 77,000,000 on, and found [B662](bugs/B662.md) and a false alarm of the checker. With the checker mended, all 75,000 from 31,000,000 on passed, a third of them with short stretches.
With B662 fixed, all 50,000 from 82,000,000 on passed. After a last change to the choice of verifiers, so did 10,000 from 83,000,000 on, and 316 of whole replicas from 90,000 and 90,500 on. Two in five of the quick ones had short stretches, and all 42 planted bugs were found.

### For 0.6.0

With [B752](bugs/B752.md) fixed, 100,000 seeds from 120,000,000 on **all passed** at `de440929`, at the first try. Two in five had short stretches. They went through 4.1M rounds, 13.2M entries and 216,343 lost disks.
The longest times from healing were 2,484 ms with no liars, 2,286 with liars, and 9,265 with the long grace.
At `4ea994f7`, 1,000 seeds of whole replicas from 121,000 on **all passed**, as did 100 from 120,000 on, and every planted bug was found.
At `180e2c86`, B752's seed 91,017,745 passed, and 100,000 seeds from 300,000,000 on **all passed** at the first try. Two in five had short stretches. They went through 4.1M rounds, 13.1M entries and 215,577 lost disks.
The longest times from healing were 2,438 ms with no liars, 5,943 with liars, and 9,239 with the long grace.
At `20856852`, seed 91,017,745 passed, and so did all 22,500 from 600,000,000 on, 10,000 of them with short stretches. There was no time for 100,000.

## Faults found

Seed numbers hold only for the code of their time, since any change to the messages changes the runs.

| found by | fault | fix |
|---|---|---|
| scripted 1.5 s delays | Honest leaders were passed over, and the time-out never learned. | See [time-outs](consensus-choice.md). |
| seed 6070 | A proposal was lost while the time-out, a product of two growing factors, stood above 10 s. | Leaders repeat a proposal to those who have not voted. The time-out is the larger factor, not the product. |
| seed 2979 | Compacting the journal dropped a vote for a round ahead of the current one. | A snapshot keeps every round. |
| seeds 62588, 7445 | A replica waited out a round that more than `f` others had given up, and missed the 3 s limit. We had wrongly thought that the test "no block can reach a quorum" covered this. | It gives up at once. |
| seed 68109 | An idle replica took a peer for silent and nullified its round, so an idle board wrote to disk. | With no work, and nobody who has given up, there is no deadline. |
| seed 74470 | A replica finalized, lost its disk, nullified, and was then restored from a backup whose finalize vote it repeated. | Finalize votes from before a start are not repeated. |

### The test that holds each

A pinned seed stops covering its fault at the next change of the protocol. So each of these has a test that needs no seed. With each fix taken out in turn, that test failed.

| fault | test |
|---|---|
| Seeds 2979, 6070 and 74470 | `RepairTest` |
| Seeds 62588, 68109 and 20948 | The traces `a-round-cannot-be-finalized`, `an-idle-replica-hears-nobody` and `a-dead-leader-follows-bad-ones` |
| Seed 27856, and B600 | `FetcherTest` |
| B256 | `StretchExchangeTest` |
| B258 | `BatchCertifierTest` |
| B401 | `ChainStoreTest` |
| B408 | The trace `a-leader-abstains` |
| B662 | `UnprovenCommitTest` |
| B752 | `DisksLostInTurnTest` |

## Can it fail?

`PlantedBug` edits a copy of one source file, compiles it and runs seeds from 0 until one fails. All 18 bugs are
found, 16 of them within 28 seeds and the last at seed 339.

Planting them showed blind spots, which was worth more than the passes:

- Believing stale status reports survived 2,000 seeds. Replicas that lose a disk now sometimes hear their oldest
  messages again, and seed 1 finds it.
- Skipping a round that was not nullified survived 1,500. The checker now follows each block's parent, and a liar
  builds on its grandparent. Seed 27 finds it.
- Trusting the disk took over 100 seeds, because it showed only when the replica really signed twice. The checker
  now compares the rounds that a replica says it abstains from with those it has voted in. Seed 0 finds it.
- One planted bug was never found in 1,500 seeds and was dropped: it removed the second of two checks that a
  fetched block has the right hash, and the first still held.

One check was itself wrong. It required the whole journal to be synced whenever a vote was sent, and so objected to
a repeated vote that had long been durable. It now looks for that vote's own bytes in the synced part.

## What it does not cover

Threads, real signatures and real files are left to the simulator of whole replicas. The liars follow scripts and
do not search for attacks. Runs are short, about 33 rounds each, so long catch-ups are scripted in `ScenarioTest`.

## Whole replicas

A worker's intake, storage and fetching are threads that block, read the clock and use real files. They had only tests on real sockets, where a crash
cannot be put between a write and its sync, and a failure cannot be run again.

| option | result |
|---|---|
| Rewrite the worker as a state machine, like the sequencer | It would change the hottest code of the board for a test's sake. |
| Hand each class a clock, an executor and a disk | Seams in about twenty classes, and fetching would still block. |
| **Load the same classes with other calls to the JDK** | Chosen. `SimLoader` redirects about twenty methods, and the product is unchanged. |

The threads become virtual threads on a scheduler of the simulator's own, so locks and futures work as they are. Only clocks, timed waits, new threads and syncs
are replaced. If a real thread wakes a simulated one, the run fails and says so. The scheduler needs a constructor that the JDK does not publish, and so `--add-opens`.

A crash copies the folder, less what was not synced, and the old process then closes where nobody hears it. Leaving its threads blocked would have kept
its files and memory for ever.

**What went wrong.**

- The same seed gave two runs. The election opened at the current second, and batches go at multiples of 24 ms on the wall clock. Later it happened again: a bit was flipped at
  an offset, and the order of fetched batches in a file follows their digests. The opening is now fixed, a flip goes by the ballot, and each link draws from a generator of its own.
  Seeds 0 to 59 then gave the same traces in two runs with different keys.
- Printing from a simulated thread met the test runner's own threads at a lock. So nodes log nothing, and only the scheduler prints.
- Believing a fetched entry without its leaf hash survived the first 20 or so seeds, because a full bundle existed only once the faults were nearly over. The last power cut now costs
  a worker its disk, and seed 2 finds it. The other 11 planted bugs are found by seed 0 or 1.

Seeds 0 to 599 **all passed** at `86902d8`, at the first try. So it has found no fault in the product so far.

**It does not cover** a thread that is interrupted between two blocking calls, so no data race. Nor a lost name in a folder, a torn write, damage to a record's frame, a segment that fills, the close,
or more than four replicas.

## Whole elections

Most bugs of 0.5.0 were in the close, in `status` and in restoring, and nothing simulated those. `SimLoader` now also loads the authorities, the audit and the operators' code, so the product needed no new seam.
It took stand-ins for four more of the JDK's calls, and links that carry beats. A seed is about six simulated minutes, and takes 8 s.

It has found no bug in the product. Seeds 0 to 23 passed, and 133 of the seeds 100 to 249. The other 17 were the checker's mistake, and passed once that was mended:

| our wrong guess | what the product did |
|---|---|
| `status` passes exactly when a member is served | If one authority is down and another can only be called, members vote, but the count is held up. `status` rightly fails, and the checker now requires that |
| Two of four replicas on empty disks need a restore | They rebuilt from the others, and `restore` refused |
| Three can lose their disks just after a receipt | The fourth did not have that ballot. `restore` refused, since an authority remembered the head |
| Without its probe of the board, `status` would pass a stopped board | That planted fault showed in none of 26 seeds. The counters report a stopped board too, so `status` failed for the count. The checker now compares its word on voting apart, and finds that fault. Seeds 0 to 29 passed with it |

It has no liars, lost packets, wrong clocks or amendments. Servers draw on real entropy, so a seed does not fix every step.
