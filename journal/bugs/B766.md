# B766: A registrar's backup that is as old as the restored copy loses a revocation

State: a limit remains

- **Found by:** a model, as what the fix of [B500](B500.md) left.
- **How it showed:** The record was mirrored and her file backed up. She revoked a code, the board lost its disks, and she exported her list from the backup. `restore` took it, and the code voted.
- **Cause:** Nothing that `restore` could reach had seen the revocation.
- **Now:** [The journal at the authorities](../the-register-as-a-cache.md) has every confirmed change, so the loss also takes every authority that stored it. `OldCopyTest.ifTheJournalIsLostTooNoSpareGoesOutTwiceAndNobodyIsAddedUnawares` plays the case in which the board still has the change. The rest of this page is about release 0.6.0.

| who may know | what happens | test in `RestoredRollTest` |
|---|---|---|
| The copy | `restore` refuses. | `anOldCopyOfHerFileNeedsTheOperatorsWordAndTheLossIsReported` |
| A sequencer, worker, counter or server, by its longer log | `restore` refused already, but advised only a newer copy or `--disbelieve`. It now names her list too. | `aBackupAsOldAsTheCopyIsRefusedWhileAnyNodeRemembersMore` |
| The first of two registrars, who requested it and has not seen it logged | `restore` passed over it in silence, and now counts such requests. It cannot refuse, since an open request looks the same. | `aRequestThatTheSecondRegistrarsBackupLacksIsReported` |
| She herself | `roll export` now names the member of the last change in that file. | The same |
| Her newest file, if it turns up | Every command names the member, and `roll repost` revokes a code that has not voted. | `aRevocationThatNoReachableNodeOrFileHoldsIsLostUntilHerNewestFileIsFound` |

## What no design can do

Take two runs that are alike until the mirror and the backup are made. In one she then revokes a code, and in the other she does not. In both, her file and every node that would have seen it are then lost.
All that is left is the same in both, so a restore acts alike. In the second the code's holder is a member, and must be able to vote. So she can in the first.
The last test above compares the two lists, which are equal byte for byte, and then votes.

It takes the same loss that can drop a ballot with a receipt, and her file as well. A change of id by `replace --new-id` is lost whole, and gives no second vote.

## Weighed on paper

| option | why not |
|---|---|
| A stamp beside her file, so that any copy needs `--registrar-file-lost` | It tells that a file was copied, and not that it is old. A complete backup would be refused, a disk's snapshot would pass, and the code would vote all the same. |
| A command waits until authorities have saved a head with its amendment | Counters follow the log twice a second already, and `restore` asks them. It would stop the help desk while they are down, and the argument holds when their disks go too. |
