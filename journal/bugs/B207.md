# B207: The close needs one worker that all its signers reach

State: fixed

- **Found by:** a model, as the tester of earlier fixes
- **How it showed:** Four authorities were up, and each could not call another one of four replicas. Members voted, and no close came.
- **Cause:** Only a worker made the entry, from signatures that were posted to it. The fix of B189 had left that, and release 0.4.0 has it too.
- **Fix:** A worker answers a signature on the close with all that it holds. If one round's answers have t for the counter's log, the counter posts the whole entry.
  Any two quorums share an honest replica, so it is enough that each signer reaches a quorum.
- **Test:** `AgreeingToCloseTest.itClosesIfEachAuthorityReachesAQuorum` timed out before. `CloseAssemblyTest` came with the fix, and covers liars' and dropped signatures.
  The tester's script now exits with 0.
- **Cost:** The answer to `POST /close/signatures` has a body now. A few more posts of the close, in its last second.
- **Tried and failed:** On paper: counters could pass on single signatures. They would then put back those that workers drop when their authors sign a later time.
