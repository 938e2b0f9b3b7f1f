# B1206: A change that the board logs after the deadline is reported as a success

State: fixed

- **Found by:** a model, reading the code.
- **How it showed:** A replacement that was posted just in time ([B907](B907.md)) exited with 0, though its code could not vote.
- **Cause:** The clock was read only before a post.
- **Fix:** The command names each such member, and exits with 1. It still hands out the code, which an extension makes good. No rule can prevent the case: whatever the last moment for logging is, a change can be logged then, and its mail can take longer than the time that is left.
- **Test:** `LateCodesTest`.
- **Cost:** None.
