# B411: A lost addition is posted again for someone whose revoked code has voted

State: fixed

- **Found by:** a model, as the tester of the help desk's fixes.
- **How it showed:** Her address was corrected in the file of codes. She was revoked and added under a new id, and a restore lost both. Her old code voted, `roll add` posted the addition again, and the new code voted too.
- **Cause:** The guard compared names and addresses, and her record no longer had the address.
- **Fix:** Nothing is compared. Every lost or interrupted addition after a revocation that a ballot has overtaken needs `--another-person`. Commands do not wait 10 s for those.
- **Test:** `LostChangesTest.anAdditionAfterARevokedCodeThatHasVotedWaitsForTheRegistrarsWord` failed before: the addition was posted. The first reproduction passes.
- **Cost:** Unrelated additions need the option too. One that is never vouched for cannot be revoked: its code stays dead, each command names it, and `waiting` lists it.
- **Since:** The fix of [B500](B500.md) has replaced this one and its tests. It also keeps `lookup` from crediting a lost revocation's ballot to the id's next holder, as `MemberRowTest.aBallotOfAnIdsFormerHolderIsNotTheNewcomers` shows.
