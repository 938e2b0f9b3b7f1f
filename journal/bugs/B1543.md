# B1543: Changes are confirmed though the backup is out of reach

State: fixed

- **Found by:** a model, as a part of [B1200](B1200.md).
- **How it showed:** With the backup detached, or while a new one was being checked, a correction or a new code was confirmed with a note. It was lost with the registrar's disk.
- **Cause:** The backup was written after the register, and its failure stopped nothing.
- **Fix:** The backup takes a correction, a request, a promised spare and a code's leaving while the register's transaction is open. If it cannot, that is rolled back. Searches at the desk and mailings go on. `roll backup` keeps its turn until the copy is named. A backup that was moved into the register's place is known by the note that it leaves behind, and is not waited for.
- **Test:** `LatestBackupTest.whileItIsAwayNoChangeIsMadeAndLookupsGoOn` and `aCodeWaitsIfItGoesAwayDuringThePost`.
- **Cost:** No change is made while the backup is away, or while one is being made. A change that fails after the backup took it may count later, as after a kill.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
