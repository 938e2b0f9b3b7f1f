# B1305: Root's codes and keys are given to the owner of the folder

State: fixed

- **Found by:** a model, as the tester of the fix of [B971](B971.md), before release.
- **How it showed:** Root wrote a backup, a file of codes and a key file into another user's folder. That user then owned them.
- **Cause:** Every new file got its folder's owner.
- **Fix:** A new secret stays its maker's, and a register's backup gets the register's owner. Only a node's or a register's own state follows its folder.
- **Test:** `OwnershipTest.newFilesBelongToTheOwnerOfTheirFolderUnlessTheyAreSecret`.
- **Cost:** None.
