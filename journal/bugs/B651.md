# B651: A code that is being mailed is shown as perhaps unsent

State: fixed

- **Found by:** a model, as a new user of the help desk.
- **How it showed:** Of two clerks who pressed at once, the one who was refused was told to send a new code, which would have cancelled the other's.
- **Cause:** Any spare that was not yet erased counted as perhaps unsent, which is right only after a kill or a failed mail.
- **Fix:** The desk knows which codes it has on their way.
- **Test:** `DeskPagesTest.aCodeOnItsWayIsNotCalledUnsent`.
- **Cost:** None.
