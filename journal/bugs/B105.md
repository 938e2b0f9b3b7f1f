# B105: The pages take another election's result for their own

State: fixed

- **Found by:** a model, as the tester of the clients
- **How it showed:** A new site went up while a rehearsal's counters still ran at the same host names. Its status page showed the old counts under
  the new questions. The device stored that, and never again offered a ballot.
- **Cause:** A counter's `/result` names no election, and a browser cannot pin a node's key.
- **Fix:** The page asks each counter for `/status` along with `/result`, and counts the result only if that names its own election.
  A device on which the page of 0.4.0 has stored such a result keeps it, until the site's storage is cleared.
- **Test:** "counters of another election at the same addresses end nothing" in `result.test.ts`, where voting had ended before.
  The first reproduction now exits with 0.
- **Cost:** One more small request to each counter, once the close is not known to be ahead.
- **Tried and failed:** Proving `close_root` against a certified log was considered. It would hide a true result whenever the replicas are off and the site has no mirror.
