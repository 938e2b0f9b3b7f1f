# B1634: After the migration `add` says to revoke, and `revoke` says to add

State: fixed, and never released

- **Found by:** a model, as a tester of the upgrade. It takes a member whom [B900](B900.md) hid, and who was added again under her id.
- **How it showed:** Her second addition had been interrupted, and each command sent the registrar to the other.
- **Cause:** The note on two codes did not allow for one that is unfinished.
- **Fix:** It now names `roll repost`, which finishes the addition and prints no code. She can then revoke it. It cannot simply be dropped, since the board may have it already.
- **Test:** `FrozenRegistrarTest.anUnfinishedSecondCodeComesWithTheWayToEndIt`, seen failing.
- **Cost:** None.
