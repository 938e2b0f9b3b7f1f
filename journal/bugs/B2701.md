# B2701: An authority that missed the set-up's last step erases keys that a count may need

State: fixed

- **Found by:** a model, in reading the host's code. No release had it.
- **How it shows:** An authority signs the manifest, and is down when the others start. Members vote, and each ballot holds a share for it. Another authority then loses its disk. The first could still be started and complete the count, but it erased its keys on the day of erasing, with no warning.
- **Cause:** Erasing waited for a result only where the vote was running. Ballots become possible earlier, with the last signature.
- **Fix:** It waits wherever the authority has signed. Deleting a record also warns if the host knows of no result.
- **Test:** `InterruptedSetUpTest.anAuthorityThatHasSignedKeepsItsSecretsThoughItWasNeverStarted`.
