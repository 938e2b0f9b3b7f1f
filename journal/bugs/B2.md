# B2: A restore accepts a board that is still giving receipts

State: fixed

- **Found by:** a model, as the review of the board
- **How it showed:** A member voted between the restore and the swap of folders. Her receipt and the next head were a fork.
- **Cause:** `restore` surveyed once, and nothing stopped the old board.
- **Fix:** It refuses while a quorum of sequencers is ready. Then it has its own old sequencer write a durable `retired` mark, and surveys again. A restored quorum and any receipt's signers share an honest replica, which either refuses or has lost its disk.
- **Test:** `RestoreLossTest.aBoardThatTakesBallotsIsNotRestoredAndGoesOn` failed, as nothing was refused, and `aRestoredReplicasOldFolderMakesNoQuorumWithOneThatComesBack` timed out. The review's reproduction, moved to the new interface, passes: "4 replicas are ready", and nothing is restored.
- **Cost:** A restore cannot be called off once it has retired a folder: that replica then starts on an empty one.
