# B1700: On a restored board, planning a long list stops every other command

State: fixed

- **Found by:** a model, as a tester of the fix of [B1429](B1429.md).
- **How it showed:** With 84,000 spares, `roll replace --list` of 40,000 held the register's lock for 46 s, and a `lookup` gave up.
- **Cause:** For each member, `FreeSpares` listed all free spares to find the next. On a board that was never restored, it passed over those of all lower bands.
- **Fix:** It sorts them into bands once for a command. The same spares go out as before. On a busy machine, the same list was planned 13 s after the command began, and the `lookup` was answered.
- **Test:** `FreeSparesTest`.
- **Cost:** A single change lists the free spares once, on any board.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
