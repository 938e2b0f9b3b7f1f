# B1241: With a node off, a result with paper cannot be published

State: fixed

- **Found by:** a model, as a tester and by reading.
- **How it showed:** The desk's "Check and publish the result" failed once the nodes were off, as they may be by the time that paper is counted. `quorate result --replicas` asked replica 1 for the paper counts, and blamed it for being down.
- **Cause:** The desk always read the board first. `PaperAudit.addTo` asked any source, though replicas never have those files.
- **Fix:** If the board cannot be read and the site's copy has its online result, the desk says so and audits the copy. Replicas are not asked, and the command says where paper counts are added.
- **Test:** `DeskPrepareTest.anOrganiserGoesFromAListToAPublishedResult` publishes again with the nodes off.
- **Cost:** None.
