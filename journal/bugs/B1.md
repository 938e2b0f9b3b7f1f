# B1: A restore drops ballots that survivors had committed past their saved heads

State: fixed

- **Found by:** a model, as the first check of the promises
- **How it showed:** After a power cut that cost 4 of 7 replicas their disks, 16 ballots with receipts were not in the restored log.
- **Cause:** `mirror --saved` and `restore` went by saved heads, which lag the committed log by up to 250 ms.
- **Fix:** Workers serve what they have committed at `/saved-entries`. `mirror --saved` verifies each entry and the log's rule, and keeps the longest run in the file `tail`. It stops if two runs differ. `restore` verifies the tail again and appends it. It refuses while any sequencer or worker that is not in `--without` has committed what the result lacks. A liar can still append valid entries that were never ordered.
- **Test:** `RestoreLossTest.ballotsThatASurvivorCommittedPastItsSavedHeadAreRestored` failed, as the restore went through without them. It builds the state of the review's reproduction. That, moved to the new interface, passes too: its copy without a tail is refused. `RestoreCommandTest` does the same by the commands, and `aTailHoldsOnlyValidEntriesOnWhichNoTwoReplicasDiffer` has the liars. The first reproduction, `restore` on ext4 images, was tried twice and showed nothing: on a starved machine the rig could not unmount its first disk.
  Ten replicas, each a sequencer and two workers, with three authorities, lost power twice under 12 members a second, and five replicas lost their disks each time. The manual's restore followed, the second time with one `restore` killed and run again. All 750 receipts were in the tally, and the checker of the promises found no fault (3289e894).
- **Cost:** With a tail, each command reads the log once more, and hashes the roll and the tables. `restore` must reach the replicas' peer ports. Not measured.
