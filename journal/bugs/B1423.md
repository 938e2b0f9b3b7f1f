# B1423: A list that is copied into the folder is read with the last upload's encoding

State: fixed

- **Found by:** a model, as a tester of the fix of [B1124](B1124.md).
- **How it showed:** After an upload in windows-1252, a list in UTF-8 was copied in as `members.list`, as the manual advises for a large one. Its section `Süd` became `SÃ¼d`. The lines to keep carried over too.
- **Cause:** Only an upload counted as a new file.
- **Fix:** `members.choices` holds the hash of the list for which an encoding or lines were given, and they apply to no other. A file of an earlier release has no hash, and gets one at the next check.
- **Test:** `DeskDraftTest.aListThatIsCopiedInHasNotTheLastUploadsEncoding`, seen failing.
- **Cost:** While a list has an encoding or lines to keep, it is hashed for each view of page 1, and for each step that reads it.
