# B501: A revoked code's ballot is taken for that of the newcomer who has its id

State: fixed

- **Found by:** a model, as the tester of release 0.5.0. [B411](B411.md) had foreseen it.
- **How it showed:** A revoked id went to a new person, a restore lost both changes, and the old code voted. `lookup` said that the newcomer had voted, and she could get no code.
- **Cause:** Lost changes were grouped by id, and an id can pass to another person.
- **Fix:** As for [B500](B500.md). If the changes are lost all the same, they are grouped by the codes that they revoke and activate. The newcomer's addition is then apart, and `roll repost --another-person` posts it.
- **Test:** `LostChangesTest.aBallotIsNotTakenForThatOfTheNewcomerWhoHasHerId` failed before, with "has voted". `LostAmendmentsTest` plays 5,000 seeded histories.
- **Cost:** None.
