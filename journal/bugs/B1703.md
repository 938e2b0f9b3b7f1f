# B1703: A restore is refused if a node has the head of a lost amendment, and nobody has the amendment

State: fixed

- **Found by:** a model, as what the fix of [B1550](B1550.md) left.
- **How it showed:** In a test, the counters had a head and not its last entry, and the replicas' disks and the registrar's file were lost. The restore was refused. That takes a board which is lost before any counter has read the entry, while a counter or a server has seen its head. The registrar's list must lack the entry too, or its place in the log.
- **Cause:** A head does not show what its entries are.
- **Fix:** The authorities store each entry before it is posted, a worker logs a group in order, and the restore [searches under a head](../register-journal.md#the-order-of-the-log) that it does not hold. That also finds a lost extension.
- **Test:** `LostHeadTest`, whose first test was the expected failure, and `RestoredAmendmentsTest`.
- **Why a node cannot just forget the head:** A head always comes before the entries under it are read. If a node forgot a head until then, it would also forget ballots that have receipts, and a restore would drop them unnoticed. If it remembers the head, no log that lacks the entry extends it, so going on is a fork, and nothing shows that the entry was no ballot. The refusal gives no wrong result.
