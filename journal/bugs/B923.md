# B923: The organiser's reminder misses late members and those with a new code

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** After four replacements and an addition, 25 of 30 members were reminded, and the page said "Done".
- **Cause:** It was merged from the first file of codes, which lacks late members, and whose revoked rows are skipped.
- **Fix:** The reminder is merged from the register, and needs no file of codes. It is refused until some code has gone out. `mail remind --codes` also leaves out a member whose code has voted since its list was made.
- **Test:** `DeskPrepareTest`, and `RelayTroubleTest.remindersReachLateMembersAndNewCodesButNobodyWhoVotesMeanwhile`.
- **Cost:** The organiser's reminder needs the board. In a reminder's own template, `{{link}}` is the plain site for a member whose code is not in the file.
