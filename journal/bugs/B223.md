# B223: Status exits with 1 while replicas take ballots and check their disks

State: fixed

- **Found by:** a model, by reading
- **How it showed:** Only in a test: "The board needs 3 replicas and has 0 ready". After a power cut that lasts for as long as workers read their bundles. The status page had the same rule.
- **Cause:** Of the two causes that a worker gives while it already serves, only one was known to `status` and the page.
- **Fix:** Both begin "it serves, ", and that is what counts. A damaged roll or table still counts against a node: it cannot serve the members of that block until it has a good copy, which it asks for ten times a second.
- **Test:** `StatusProbeTest.replicasThatServeWhileTheyCheckTheirBallotsAreAQuorum` failed with that message. `nodes.test.ts` covers the page, and failed with its fix undone.
- **Cost:** None.
