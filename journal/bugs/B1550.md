# B1550: A restore is refused if a node saw an amendment that no list has exactly

State: open

- **Found by:** a model, as a tester.
- **How it showed:** A replacement followed the last mirror. The replicas' disks, the register and its latest backup were lost, and the authorities were not. The list from `roll export --replaced` could not be restored. By reading, the same holds for a lost addition, and for several changes whose order the registrar never learned.
- **Cause:** An authority keeps only a head. Unless the restored log has the very same entries, nothing shows that they were not ballots with receipts.
- **Test:** `RestoredRollTest.aReplacementThatSheRemembersIsRestoredThoughANodeSawTheLostOne` is expected to fail.
- **Built:** `--revoked` signs as the lost file did, so it gives the same entry if her row is unchanged and the order is right.
- **Why it stays:** A replacement would need the lost spare. A wrong guess would activate a code that another member holds ([B1429](B1429.md)). The refusal gives no wrong result, but the election must be held again.
