# B110: A restore fails for an added worker, and after a kill between its renames

State: fixed

- **Found by:** a model, as the tester of the operator's tools
- **How it showed:** `restore --worker N` refused a worker that a notice had added. A run that was killed between its last two renames refused its own folder.
- **Cause:** It counted only the definition's workers, and took any part in the folder for a node's data.
- **Fix:** It counts the workers of the address book, once its survey has brought the notices. A folder whose sequencer still lies in `restoring/` is written again. It also puts the notices into the new folder, which is its part of B108.
- **Test:** `RestoreTest.aRestoreThatWasKilledBeforeItsLastRenameCanBeRunAgain` failed with `holds a replica's data`. `RestoreCommandTest.aNewFolderKnowsTheNoticesAndMayBeAnAddedWorkers` failed at the missing notices, before it came to the added worker. The first reproduction has no verdict, and was not rerun. That of B108 for replicas now gives 5 of 5 receipts.
- **Cost:** None known.
