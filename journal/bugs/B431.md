# B431: A following mirror vouches for a copy that has lost files

State: fixed

- **Found by:** a model, as the tester of the clients
- **How it showed:** The site was moved away and written anew while `mirror --follow` ran. It went on saying "mirrored 7 entries" of a copy with no manifest or
  roll, and wrote no result.
- **Cause:** It checked the copy only at its start, and dropped the report of its own audit if that failed. It is another way into [S5](S5.md).
- **Fix:** It notes the size and time of each file that it checks or writes, and compares them before and after each update. A change or a failed audit makes it say so, and
  check and repair the copy as a new run does. If a copy fails the audit straight after that, it says that the record does. Damage that keeps a file's size and time
  shows only at the audit for the result.
- **Test:** Four tests of `FinishedSiteTest`, such as `aFollowingMirrorFillsASiteThatIsWrittenAnew`. All failed before.
  The first reproduction now exits with 0.
- **Cost:** Two `stat` calls for each file of the copy every 2 s, and a map of them in memory. Not measured.
