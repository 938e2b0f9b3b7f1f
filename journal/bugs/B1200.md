# B1200: With no backup that knows of them, a snapshot loses corrections and can print a code twice

State: fixed

- **Found by:** a model, while fixing [B928](B928.md) and [B1012](B1012.md).
- **How it showed:** If no `roll backup` was made, corrections and late members are on one disk. A snapshot from the middle of a change prints that code again, for the same member. The same holds if the backup that the snapshot names was detached when the next was made, and is attached again.
- **Cause:** The board holds nothing about a person, and does not learn whether a code was printed. So a snapshot and a kill leave the very same disk and board, and no program can tell them apart.
- **Fix:** Every change, and the fact that a code is leaving, is first stored in [the journal at the authorities](../the-register-as-a-cache.md). Any copy catches up.
- **Test:** `OneOwnerTest.aRegisterFromASnapshotPrintsNoCodeTwiceEvenWithNoBackup`, and `OldCopyTest.itGetsEveryConfirmedChangeAndErasesEverySentCode`.
- **Built, and later replaced:** Once there was a backup, changes were refused without it ([B1543](B1543.md)).
- **Built and undone:** A command that found its change logged replaced that code. The snapshot then printed none twice. But a list of six in a section with ten spares, whose file could not be written, was refused on its second run for lack of spares, with all six old codes revoked. Any interrupted list would use its spares twice, and there can never be more.
- **Not built:** Refusing every change until a first backup is made. A registrar with one disk would make it there, and a snapshot would put both back.
