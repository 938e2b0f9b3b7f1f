# B197: Row numbers beside members' e-mail addresses amend the wrong members

State: fixed

- **Found by:** a model, as the second tester of the fixes to the page.
- **How it showed:** A list `No,Email` numbered its rows, and had the addresses of members 11 and 12. Members 1 and 2 were revoked.
- **Cause:** Only names were held against the roll.
- **Fix:** Under a heading that does not name members, an address that is another member's is a doubt.
- **Test:** `WhoIsMeantTest.theRollsOwnHeadingIsVagueUnlessItNamesMembers` exited with 0 before. The first reproduction now exits with 0.
- **Cost:** One more pass over the registrar's file for such a list.
