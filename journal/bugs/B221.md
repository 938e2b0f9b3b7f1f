# B221: A mirror of a copy leaves its tail behind

State: fixed

- **Found by:** a model, by reading
- **How it showed:** An operator who fetched the restore's copy with `mirror` got no `tail`. `restore` then refused it, or restored a shorter log than the others if the replica that had the tail was named as absent.
- **Cause:** `mirror` copied only what a head covers. The manual said so ([B140](B140.md)).
- **Fix:** A mirror of a copy verifies the source's tail by the same rules as a replica's, and keeps it. A tail that is wrong or cannot be read gives a note, since it is no part of the record.
- **Test:** `RestoreCommandTest.theLastBallotBeforeAPowerCutIsKept` now restores one replica from such a mirror, which exited with 1 before.
- **Cost:** One more request. With a tail, the log and the roll are read once more. Not measured.
