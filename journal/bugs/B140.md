# B140: `restore --from URL` fails on a host that answers 403 for a missing file

State: fixed

- **Found by:** a model, as the second tester of the operator's tools
- **How it showed:** `restore` ended with "tail: HTTP status 403", where 0.4.0 had restored. A host that sends a web page for a missing file did the same. The fix of B1 had brought this in.
- **Cause:** Most copies have no `tail`, and only a 404 was taken to say so.
- **Fix:** Either answer from a host now means no tail. A local file that cannot be read is still an error. If the host does hide a tail, the replicas that committed it make `restore` refuse, as for any copy that is too short. That is also the guard for a mirror of the copy, which takes only what a head covers; the manual now says so.
- **Test:** `RestoreLossTest.aHostThatAnswers403ForAMissingFileServesARestore` failed with that message. The first reproduction passes, once each of its three restores is given an era of its own (B5).
- **Cost:** None.
- **Tried and failed:** Always writing `tail`, and refusing without it. A plain mirror on such a host, which served 0.4.0, would have stayed useless.
