# B1430: A longer burst of casts still jams slow links between replicas

State: open

- **Found by:** a model, as a tester of the fix of [B1270](B1270.md).
- **How it showed:** Ten replicas had 4 Mbit/s each, and 400 ballots of 25 KB were cast within a second. The links needed 18 s for that. In two runs they carried about 850 and 1,000 MB, and nobody got a receipt in 172 and 201 s. Whether it ever ends is not known. With no limit, all had receipts in 16 s. Four replicas at 8 Mbit/s recovered, with three to four times the bytes.
- **Cause:** Not settled. Batches are still sent again whole, and connections are replaced during the jam, which discards their unfinished bodies. By reading, batches share a link evenly and so finish together, a link is cut after 3 s of silence, and `BatchCertifier` asks again with no back-off.
- **Test:** None. It has shown only with ten real replicas on links that the kernel limits, over minutes. A quick test needs the cause.
- **Why it stays:** No fix was tried.
