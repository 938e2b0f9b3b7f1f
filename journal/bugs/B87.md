# B87: A replica that was off during a restore says "catching up" and never does

State: fixed

- **Found by:** a model, as the tester of the operator's tools
- **How it showed:** It had as many stretches as the restored board, so no peer had one to send.
- **Cause:** It asked only for stretches after its own last, and so never met the contradiction.
- **Fix:** An answer with digests begins at the last stretch that both should have. If f + 1 peers give another digest, the replica stops and asks for a new folder. Digests from replicas that have missed the receiver's restore are ignored, so old folders can neither stop a restored one nor give it their stretches.
- **Test:** `AfterRestoreTest.aReplicaThatMissedARestoreAsksForAnEmptyFolder` failed with `it never stopped`, with as many stretches and with more. In the first reproduction it now stops with that advice.
- **Cost:** One more digest in an answer.
