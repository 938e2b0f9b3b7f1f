# B2681: A desk that has just started records an outage that did not happen

State: fixed

- **Found by:** a model, trying the Debian package as a new user, before any release had the control room.
- **How it showed:** After the desk was killed and restarted on busy cores, its charts had a red mark at a time when every authority and replica that was needed worked. A longer one would have entered the signed report.
- **Cause:** A node that leaves its first request open for 3 s counts as silent, and a cold desk was still shaking hands.
- **Fix:** Until a new watch has once seen the vote work, its first ten looks record no outage. The report gives that time as not watched.
- **Test:** `HistoryTest`.
