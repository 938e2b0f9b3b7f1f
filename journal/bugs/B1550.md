# B1550: A restore is refused if a node saw an amendment that no list has exactly

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A replacement followed the last mirror. The replicas' disks, the register and its latest backup were lost, and the authorities were not. The list from `roll export --replaced` could not be restored, so the election had to be held again. By reading, the same held for a lost addition or extension, and for several changes whose order the registrar never learned.
- **Cause:** An authority kept only a head. Unless the restored log has the very same entries, nothing shows that they were not ballots with receipts.
- **Fix:** A counter keeps the entries that follow the log's last ballot, and a restore takes those that a certified head proves (`LastEntries`). `roll export` asks for them too, so that a member whom it names loses her latest code. [The options](../last-entries.md).
- **Test:** `LastEntriesTest`, and in `RestoredRollTest`, `aReplacementThatSheRemembersIsRestoredThoughANodeSawTheLostOne` and the next.
- **Cost:** When an open log ends with new amendments, each counter reads them once more and writes two files, of at most 15 MB. A counter that hangs makes an export or a restore wait once more for `--wait`.
- **See also:** [B1703](B1703.md), if no counter had read the entry, and [B1707](B1707.md) to [B1710](B1710.md).
