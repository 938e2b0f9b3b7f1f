# B7: A quorum on disk snapshots forks the log

State: partly fixed

- **Found by:** a model, as the review of the board, and the first check of the promises
- **How it showed:** Replicas on snapshots were healthy and gave receipts at positions that others held, while counters had a later head.
- **Cause:** A replica judged its age by its own disk. Counters compared heads only before they opened.
- **Fix:** At each start a sequencer asks every counter and worker for its saved head (`WitnessPoll`), and is not ready until its log holds them all, by root and not only by size. Silent ones get 3 s, and are asked again until something new is logged, when it is too late. So a witness that boots after the board still stops it, and a replica that lacks its head then answers no member. Workers are asked on their peer ports, which members cannot crowd. What remains is a board that goes back and logs a ballot while no node that remembers more can be reached.
- **Test:** `WitnessTest.aBoardOnSnapshotsDoesNotGoOn` failed with `replica 1 went on`. `aWitnessThatComesUpAfterTheBoardIsHeardWhileNothingNewIsLogged` failed, first as that witness was never asked, and then as a member with a receipt got 404. The whole-replica simulator puts back a quorum, and finds the old rule when it is planted. `AfterRestoreTest.aLogOfTheSameSizeIsNotTheOneThatAWitnessSaved` covers the roots. `WitnessTest.aBoardOnSnapshotsGivesNoPositionAgainThoughNoWitnessAnswers` is expected to fail: to its replicas that case is the same as a power cut. The first reproduction, `fork` on ext4 images, no longer gets its second log: it gave up after 60 s of waiting for the first of those replicas to be healthy.
- **Cost:** By design, a start takes 3 s longer while a counter or worker neither answers nor refuses. One that is down is asked twice a second for as long as the board is idle. Otherwise not measured.
- **Tried and failed:** No rule can close the rest. Take two runs, which are the same up to a moment T. Members X and Y have each made a ballot before T, and only a quorum Q of replicas can be reached from then on.

  | | run A | run B |
  |---|---|---|
  | At T | Q loses power. | Q's disks are copied. X posts, and gets position p. Q loses power, and the copies are put back. |
  | Later, at the same time in both | Q starts, and Y posts. | Q starts, and Y posts. |

  In both, Q has the same bytes on its disks, the same clocks and the same messages, so it does the same. In A no disk is lost and a quorum is up, so Y must get a receipt, and it is for p. In B that is a fork.

  So a fix must make the runs differ, or break the promise in A:

  | idea | why not |
  |---|---|
  | Wait longer for witnesses, or wait for those that refuse the connection | They may be silent for longer in both runs. It only moves the moment. |
  | Give no receipt until t counters have saved its head, and start only on n - t + 1 of them | Members could then not post while the counters are down, and the board could not resume by itself. If the counters are on snapshots too, the same two runs apply to them. |
  | Have each member show her latest head | X does not come back in B, and Y has none. |
  | A counter in hardware that no snapshot puts back | It would work, but the nodes must run on any Linux machine. |
