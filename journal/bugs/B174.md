# B174: `status` exits with 0 while nobody can vote, once the workers have been restarted

State: fixed

- **Found by:** a model, as the second tester of the operator's tools
- **How it showed:** A firewall parted the workers, which were then restarted. None of 30 members got a receipt, and each worker said "it serves". The fix of B128 had brought this in.
- **Cause:** A worker reported unordered ballots only if it was otherwise healthy, and the same fault kept it from that.
- **Fix:** Every worker that takes ballots makes that check, and reports the worst of its states.
- **Test:** `HealthTest.aRestartedWorkerWhoseBallotsCannotBeOrderedDoesNotSayThatItServes` failed with "it never came to be that it notices". The first reproduction passes.
- **Cost:** None.
