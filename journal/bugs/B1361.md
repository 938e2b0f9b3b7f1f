# B1361: A member who came in time was called late, if only new connections failed

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Every authority's proxy was stopped gracefully from 21 s before the deadline to 2 s after. A member who began in that time was told that it was too late.
- **Cause:** [B955](B955.md)'s fix judges by the servers' old connections, which stayed up.
- **Fix:** In the last minute `OwnPortCheck` has each server connect anew to its own public address each second. A failure counts as a missed member, unless the server has never reached that address, as behind some routers.
- **Test:** `OwnPortCheckTest`.
- **Cost:** Sixty handshakes a server. After such a failure, members who come during the grace period are let in as well.
