# B7: A quorum on disk snapshots forks the log

State: partly fixed

- **Found by:** a model, as the review of the board, and the first check of the promises
- **How it showed:** Replicas on snapshots were healthy and gave receipts at positions that others held, while counters had a later head.
- **Cause:** A replica judged its age by its own disk. Counters compared heads only before they opened.
- **Fix:** At each start a sequencer asks every counter and worker for its saved head (`WitnessPoll`), and is not ready until its log holds them all, by root and not only by size. Silent ones get 3 s, and are asked again until it is ready and has a first block. Workers are asked on their peer ports, which members cannot crowd. What remains is a board that goes back while no node that remembers more can be reached.
- **Test:** `WitnessTest.aBoardOnSnapshotsDoesNotGoOn` failed with `replica 1 went on`. `AfterRestoreTest.aLogOfTheSameSizeIsNotTheOneThatAWitnessSaved` covers the roots. `WitnessTest.aBoardOnSnapshotsGivesNoPositionAgainThoughNoWitnessAnswers` is expected to fail: to its replicas that case is the same as a power cut. The first reproduction was not rerun.
- **Cost:** By design, a start takes 3 s longer while a counter or worker neither answers nor refuses. Otherwise not measured.
