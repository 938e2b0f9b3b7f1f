# B919: Members can be mailed twice, and `mail.sent` ruined

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** `mail send` ran beside a mailing of `desk prepare`, and 74 of 120 members got two mails. A disk that was full for three seconds also left the log unreadable.
- **Cause:** The desk reads the log in the process that has locked it, which drops the lock. A failed append leaves part of a line.
- **Fix:** Every lock is a `LockFile`, and the log's is on `mail.sent.lock`. A line is written where the last whole one ends, so the rest of a failed write is only ever a torn last line.
- **Test:** Both of `SentLogLockTest`.
- **Cost:** One more file beside the log. A mailing of an earlier release does not see the new lock.
