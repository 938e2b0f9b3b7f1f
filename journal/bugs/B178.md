# B178: The roll's own vague heading is trusted if it is no usual one

State: fixed

- **Found by:** a model, as the second tester of the clients.
- **How it showed:** The roll's ids were under `No`. A later list numbered its rows under `No`, and `roll revoke` took members 1 and 2 off the roll. The fix of B63 had brought this in.
- **Cause:** Only the usual headings were ever taken for vague.
- **Fix:** Every heading that does not name members is vague.
- **Test:** `WhoIsMeantTest.theRollsOwnHeadingIsVagueUnlessItNamesMembers` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** Such a list needs `--id-column`, as it did in 0.4.0.
