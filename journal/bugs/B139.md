# B139: A clean list is refused or not by where its first 64 KiB end

State: fixed

- **Found by:** a model, as the second tester of the clients.
- **How it showed:** Twenty members with an address of two lines were refused as stray quotes in seven of nine lists that differed in one name's length. The fix of B116 had brought this in.
- **Cause:** The sample's last row was cut short, and its width was taken for that of a member's row.
- **Fix:** A full sample drops its last row.
- **Test:** `NobodyDroppedTest.aLongListReadsWhereverItsSampleEnds` was refused before. The first reproduction now exits with 0.
- **Cost:** None.
