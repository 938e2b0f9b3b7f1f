# B1208: Five small faults of the desk, the backup and the mailer

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Each was seen once.
  1. A removed clerk's request could be approved once her name was added again.
  2. A move that a kill had cut short could be declined, and a plain `roll replace` then moved her without a word.
  3. After one `roll lookup` on a backup, `roll backup` refused to replace it.
  4. `roll correct --codes` stopped a mailing with "a quoted cell does not end properly".
  5. A refused move left her new street with her old state, and did not say so.
- **Cause:** In turn: only the name was checked; declining ignored the pending change; a lock file was taken for use; the old file is overwritten with zeros while it is read; a section's cell must be that of her code.
- **Fix:** The log shows whether she was removed since. Such a move cannot be declined, and `replace` says that it finishes it. A backup is refused only while it is locked. The mailing says that its file has changed. The refusal says which cell stays.
- **Test:** `MailTroubleTest.aRemovedClerksRequestStaysVoidWhenHerNameIsGivenAgain`, `LatestBackupTest.aLookAtItDoesNotKeepItFromBeingReplaced`, and three of `MemberRowTest`.
- **Cost:** None.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went.
