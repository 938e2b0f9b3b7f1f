# B2860: The control room says that nobody is waiting, in the middle of a crowd

State: fixed

- **Found by:** a model, trying the Debian package as a new user, before any release had the control room.
- **How it showed:** With about 2,000 members waiting for 40 s, the page said "Nobody is waiting in line" in green, for seconds at a time. `quorate status` went by the same forecast.
- **Cause:** The middle authority's wait counted as none if its own line was empty just then, though its light kept members at home, or they stood at a standing service's port. So did a line that had stood still for under 5 s. And the sentence took no account of members who waited at the board.
- **Fix:** Each server's quoted wait counts while any server or its port has a line. The page says that nobody waits only if every line is empty and receipts have lately taken under 5 s. Otherwise it gives that time.
- **Test:** `StatusLinesTest` and `HistoryTest`.
