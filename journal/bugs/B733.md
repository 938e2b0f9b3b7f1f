# B733: One false ballot every few seconds holds up the officer's close

State: fixed

- **Found by:** a model, as a reviewer, before release.
- **How it showed:** A spoilt ballot, posted every 8 s, counted as one member who never stopped waiting. That takes no credential. `quorate close` would wait its whole limit, and name an honest authority.
- **Cause:** Every 421 meant that she would be back within 12 s, even for an invalid ballot, or for a copy of a logged one that another copy displaced.
- **Fix:** An invalid ballot is not expected back, and a receipt ends the member's wait whatever else is under way.
- **Test:** `SessionTest.aFalseBallotNowAndThenDoesNotHoldUpTheOfficersClose` and `UnfinishedMembersTest.nobodyWaitsForAMemberWhoseBallotIsLogged` failed before.
- **Cost:** None. A flood can still use up the officer's limit: a request counts until it is checked, since a full server cannot tell it from a member's. The table has at most one entry for each index of the roll.
