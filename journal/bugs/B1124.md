# B1124: A remembered encoding garbles a later list

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** After a list in windows-1252, one in UTF-8 was read with its accents garbled. The lines to keep carried over too. On the Staff page, a new password made an officer a clerk.
- **Cause:** Each form sent a setting that she did not choose this time.
- **Fix:** An encoding and the lines to keep belong to one upload. A role or a limit that she leaves empty stays as it was, on the page and in `desk add`, which share that rule.
- **Test:** `DeskDraftTest.oneListsEncodingIsNotTheNextOnes`, `aNewPasswordChangesNothingElseAndIsMadeOnce` and `theCommandsNewPasswordChangesNothingElse`, seen failing.
- **Cost:** She types the encoding again for a corrected file. To make an officer a clerk, `desk add` needs `--clerk`.
- **See also:** [B1423](B1423.md), for a list that is copied in.
