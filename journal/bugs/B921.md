# B921: With a `noexec` temporary folder the registrar's file cannot be opened

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Commands ended with a stack trace and "Error opening connection".
- **Cause:** SQLite's driver unpacks its library into `java.io.tmpdir`.
- **Fix:** `SqliteLibrary` takes the first folder that allows programs: the temporary one, the database's, or the user's home. With none, the error names the cause and the setting.
- **Test:** `TemporaryFolderTest`. It has a missing folder in place of a mount. The reproduction has a real one, and passes.
- **Cost:** None.
