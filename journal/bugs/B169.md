# B169: No check reports changed positions, or a result that is gone

State: fixed

- **Found by:** a model, by changing each file of a finished site in six ways.
- **How it showed:** with `record/positions/0` changed or deleted, or `record/result` deleted, every check passed. Once the nodes are off, the pages then lack a member's receipt, or the result.
- **Cause:** nothing read the positions, since the page proves what it finds there. A missing result looked like an election that has none yet.
- **Fix:** `monitor --page` gathers the positions in its audit, and compares them. It says that it cannot check a site that has only one of the two. A mirror writes the positions first, from its own audit, and no longer reads the log again for them.
- **Test:** `FinishedSiteTest.aChangeToAnyFileIsReported` flips the first, middle and last bit of each file, shortens, lengthens and deletes it. Seven changes went unnoticed, all in those two files.
- **Cost:** in each round the monitor fetches 4 bytes for each member, in the encoding that browsers prefer. A site from which both are deleted passes, as one without a mirror does.
