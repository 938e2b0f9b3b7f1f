# B81: A replica whose disk hangs says ok, and answers no post

State: fixed

- **Found by:** a model, as the tester of the board.
- **How it showed:** with its syncs hung, a replica said 200 on a stale log for 45 s, and a post to it got only beats.
- **Cause:** posts were timed out by the thread that syncs the head, and health never asked whether the disk answered.
- **Fix:** the worker's tick ends overdue waits. A worker's writes and reads of ballots, and a sequencer's turns, are watched (`DiskWatch`). While one has lasted 5 s the process is `damaged`, a worker refuses posts and reads, and a sequencer gives no feed. Waiting for peers is outside the watch.
- **Test:** `SlowPartsTest.aWorkerWhoseDiskHangsAnswersAPostAndIsNotHealthy`, which failed with "it never came to be that the post is answered". The first reproduction passes.
- **Cost:** not measured. A disk whose syncs take over 5 s now takes its replica out for as long as each lasts.
