# B100: A member's own program gets clear slots for honest tables

State: fixed

- **Found by:** a model, as the tester of secrecy
- **How it showed:** Her program marked three healthy authorities' slots clear. The ballot was sealed and logged, and any one authority could read it.
- **Cause:** The sealer asked only whether a slot was fresh.
- **Fix:** A commit carries a `TableProof` for each clear slot: the point that her pads derive from, and a proof that it is hers. The sealer derives the entry, and refuses unless the table differs. The record is unchanged. A lying sealer can still seal such a ballot, and her own program can still ask for standby slots.
- **Test:** `SealerTest.itSealsNoClearSlotForATableThatIsRight`. The frozen `table_proof` was made by the page, and `VectorsTest` shows that Java makes the same. Before the fix such a commit was accepted. The first reproduction passes.
- **Cost:** 96 bytes and a few multiplications for each clear slot. A page of 0.4.0 cannot cast a ballot that needs one.
