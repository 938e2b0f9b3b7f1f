# B7: A quorum on disk snapshots forks the log

State: fixed as far as any rule can; the rest is a limit

- **Found by:** a model, as the review of the board, and the first check of the promises
- **How it showed:** Replicas on snapshots were healthy and gave receipts at positions that others held, while counters had a later head.
- **Cause:** A replica judged its age by its own disk. Counters compared heads only before they opened.
- **Fix:** At each start a sequencer asks every counter and worker for its saved head (`WitnessPoll`), and is not ready until its log holds them all, by root and not only by size. Silent ones get 3 s, and are asked again until something new is logged, when it is too late. So a witness that boots after the board still stops it, and a replica that lacks its head then answers no member. Workers are asked on their peer ports, which members cannot crowd. What remains is a board that goes back and logs a ballot while no node that remembers more can be reached.
- **Second fix:** The 3 s were the cause of what remained: silence counted as "nothing happened". Casting needs t authorities anyway, so a board loses nothing by waiting for them. A replica that has not caught up with f + 1 ready peers
  now waits with no limit until min(t, n - t + 1) authorities have shown a head, or said that they have none (`Witnesses`). Any process of an authority may answer, since a counter may be down while members vote. So servers save the highest head
  in the receipts that they relay, every second (`RelayedHead`). A ready peer counts only once its commit is reached: otherwise three intact replicas and a liar could vouch for six on snapshots.
  A log that t authorities have opened needs no answer, since their keys are erased after the result, and the board must still serve the record.
- **Third fix:** A server that had relayed none of the lost receipts could answer for its authority. A server that runs apart now follows the workers' heads too, and an authority counts only once its counter, or every one of its servers, has answered.
  `WitnessTest.aServerThatRemembersNothingDoesNotSpeakForItsAuthority` and `RelayedHeadTest.aServerThatRelayedNothingRemembersWhatWorkersShowed` cover that. So a board that starts as a whole now waits if four authorities each lack both their counter and a server.
- **What remains:** A quorum goes back, every node that remembers is silent until something new is logged, and none of the four authorities that answer remembers. One of those four was up for the last ballot, so one of these holds for it:
  it lies; its disk was lost or put back too; it crashed within a second of the lost receipts; or its counter, and whichever servers answer, were down or cut off from the board while those receipts were given. With t of half or less, which new elections refuse, the t that answer
  may all have been away. And openings that follow the t-th can still be given other positions.
  The third fix and this list were model-reviewed, and fit the code. "A second" is the usual lag and no bound: a slow disk, or workers that are behind or lie, make it longer.
- **Kept:** The 3 s for every other witness, the asking until something new is logged, and the file `witnessed`. They look like patches for the old rule, but each still narrows what remains: a worker has saved every receipt's head, and a server only those of a second ago.
- **Test:** `WitnessTest.aBoardOnSnapshotsWaitsForFourAuthoritiesHoweverLongTheyAreSilent` failed with `a position was given again`. `RelayedHeadTest` covers the servers. `WitnessTest.aBoardOnSnapshotsDoesNotGoOn` failed with `replica 1 went on`. `aWitnessThatComesUpAfterTheBoardIsHeardWhileNothingNewIsLogged` failed, first as that witness was never asked, and then as a member with a receipt got 404. The whole-replica simulator puts back a quorum, and finds the old rule when it is planted. `AfterRestoreTest.aLogOfTheSameSizeIsNotTheOneThatAWitnessSaved` covers the roots. `WitnessTest.aBoardOnSnapshotsGivesNoPositionAgainThoughFourAuthoritiesRememberNothing` is expected to fail: to its replicas that case is the same as a power cut. The first reproduction, `fork` on ext4 images, no longer gets its second log: it gave up after 60 s of waiting for the first of those replicas to be healthy.
- **Cost:** A board that starts as a whole serves nothing, not even receipts of earlier ballots, until four authorities are up. By design, a start takes 3 s longer while a counter or worker neither answers nor refuses. One that is down is asked twice a second for as long as the board is idle. Otherwise not measured.
- **Tried and failed:** No rule can close the rest. Take two runs, which are the same up to a moment T. Members X and Y have each made a ballot before T, and only a quorum Q of replicas and four authorities can be reached from then on.
  The authorities do not see X's receipt: she posts by herself, and the power goes before a counter has polled. Or their disks are copied and put back with Q's.

  | | run A | run B |
  |---|---|---|
  | At T | Q loses power. | Q's disks are copied. X posts, and gets position p. Q loses power, and the copies are put back. |
  | Later, at the same time in both | Q starts, and Y posts. | Q starts, and Y posts. |

  In both, Q has the same bytes on its disks, the same clocks and the same messages, so it does the same. In A no disk is lost and a quorum is up, so Y must get a receipt, and it is for p. In B that is a fork.

  So a fix must make the runs differ, or break the promise in A:

  | idea | why not |
  |---|---|
  | Wait for more witnesses than four authorities | In A the others may be down for good, and the board must go on without them. |
  | Give no receipt until t counters have saved its head, and start only on n - t + 1 of them | Members could then not post while the counters are down, and the board could not resume by itself. If the counters are on snapshots too, the same two runs apply to them. |
  | Have each member show her latest head | X does not come back in B, and Y has none. |
  | A counter in hardware that no snapshot puts back | It would work, but the nodes must run on any Linux machine. |
