# B84: Two notices that were signed from different folders never come together

State: fixed

- **Found by:** two models, as the testers of the operator's tools and of the promises
- **How it showed:** An operator signed a notice on each of two machines while the other nodes were down. Each node kept the one
  that it saw first, and a moved process was never reached.
- **Cause:** A notice replaced only one that was its prefix. Nothing joined two branches, and the command always began from its
  own file.
- **Fix:** An organisation's notices have one order: by workers added, then by changes, then by bytes. A node or command that
  holds the organisation's key and meets two branches signs one with the changes of both, so no operator need act. The command
  asks every node, and not only the replicas. The page applies a replacing notice from the start. The format is unchanged. Of two
  changes that exclude each other, one is dropped.
- **Test:** `OwnNoticesTest`: `othersHoldTheSameOfTwoBranchesWhicheverTheyHearFirst` and both `itJoins` tests failed before. So
  did the page's `notice-order.test.ts`.
  Both first reproductions now exit with 0, with no second command.
- **Cost:** None.
