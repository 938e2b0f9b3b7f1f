# B2682: The scrutineer's report doubles the wait that an outage caused

State: fixed

- **Found by:** a model, trying the Debian package as a new user, before any release had the control room.
- **How it showed:** After an outage of 82 s, the signed report gave a longest wait of 162 s. The slowest 1% of the members had waited 83 s.
- **Cause:** It added the wait in the line to the wait at the board. The same outage had held some members in one and others in the other.
- **Fix:** Only the part of the board's time since the last outage is added. Spells are also told in whole seconds, since 1 min 22 s and 8 s had added up to 1 min 29 s.
- **Test:** `HistoryTest`.
