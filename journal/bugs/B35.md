# B35: Exit statuses hide a full disk

State: fixed

- **Found by:** models, as the trial as a returning officer and the first check of the promises
- **How it showed:** `audit --json > /dev/full` exited with 0. A replica that was started on a full disk exited with 1, and not with 74.
- **Cause:** Java's standard output swallows errors, and nobody asked it. Only a running node's writes led to status 74.
- **Fix:** Every command exits with 1 and says so if any of its output was lost. A node's start exits with 74 if it fails in a file operation for any cause but a missing
  path or a permission. Java gives no error number, so that is told by the exception's class and the place where it was thrown.
- **Test:** `FullDiskTest`. Before, it got 0 for 1, and 1 for 74.
  The reproduction of the lost report now exits with 0.
- **Cost:** A command whose reader leaves early, as `head` does, now exits with 1 too.
