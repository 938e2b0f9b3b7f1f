# B974: `node --backup` makes no backup once the party has joined

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A node was restarted with that option. It ran, with no copy and no warning.
- **Cause:** Only joining looked at the option, so a restart ignored it, with an invitation or without.
- **Fix:** Every start makes the copy if it is absent, and tests it. A failure stops a party that has not joined. At a restart it is a warning, since the backup's disk may rightly be locked away by then.
- **Test:** `NodeCommandTest.aBackupThatIsFirstAskedForAtARestartIsNotIgnored` failed before. `aRestartWithTheBackupsDiskAwaySaysSoAndRuns` covers the warning.
- **Cost:** Such a start reads the backup.
