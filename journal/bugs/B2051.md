# B2051: Mail and the desk leave an old election's files unreadable for 0.6.0

State: fixed

- **Found by:** a model, by reading, before any release had it.
- **How it showed:** The voting in an election of version 1 or 2 [can be finished only on 0.6.0](../no-new-old-ballots.md). But `mail send` and `mail remind` took its `mail.sent` to version 4, and every `desk` command took `roll.secret.desk` to format 3. Release 0.6.0 reads neither.
- **Cause:** Both files are migrated when they are opened, and neither knows its election's version.
- **Fix:** `mail` and `desk` refuse such an election before they open a file. The registrar's file does not name the version either. So while it has an earlier release's format, `desk add`, `remove` and `staff` need `--election`.
- **Test:** `OldElectionFilesTest`.
