# B2402: `host status` gives a close that has been moved

State: fixed

- **Found by:** a model, following [the guide](../../docs/standing-service.md) with two votes.
- **How it showed:** After an extension, and after an early close, a vote's row still said "closes" with the first time.
- **Cause:** The row is made from the request, which never changes. The command does not ask the board, since that would wake every vote.
- **Fix:** The row says "planned close", and the guide names the command that gives the present one.
- **Test:** `StandingServiceTest` checks the words.
