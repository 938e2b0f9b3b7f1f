# B1381: The alerts about the line stayed silent while it stood still

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** With two of four replicas paused for two minutes, each of three servers held about 770 members. `QuorateLineNotMoving`, `QuorateLongLine` and `QuorateLineOutlastsDeadline` were never even pending.
- **Cause:** The rules were tested on invented figures. A real server lets one member in every 2 s to try the board, so admissions never stop. A member who gets no quote tries another server after 12 s, so the longest wait never reaches 30 s. And the quote is `NaN`, which is greater than nothing.
- **Fix:** One recording rule gives a newcomer's wait as `status` reckons it, which is endless in a line that stands still. All three alerts go by it.
- **Test:** `alerts-test.yml`, which `DeploymentTest` runs, now has the real server's figures. It fails with the old rules.
- **Cost:** None.
