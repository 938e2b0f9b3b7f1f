# B2680: The desk lists an extended vote as over, and gives confusing advice during an outage

State: fixed

- **Found by:** a model, trying the Debian package as a new user, before any release had the control room.
- **How it showed:** After an extension, **All votes** kept the first deadline, and from then on said "Its time has passed" of a vote that was open. During an outage the control room said "Replicas working: 2 of 4" above "has 0 ready", sent the officer to a command, and told her to ring the operators after enough had approved.
- **Cause:** The list read only the signed definition. The control room printed `status`'s sentences under its own.
- **Fix:** The desk keeps the latest deadline that it has seen in the log. The control room leaves out `status`'s sentences while its own say that too few nodes work, and only `status`'s table names the command.
- **Test:** `StandingDeskTest`, `StatusLinesTest`.
