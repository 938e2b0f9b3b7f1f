# B1633: After a refused move, any later `--move` repeats it

State: fixed

- **Found by:** a model, as a tester of the fix of [B1541](B1541.md).
- **How it showed:** Sections were states, and her move to a new address was refused at a section's cap. A change of her weight alone was then refused at that cap too. The desk did the same.
- **Cause:** Her new address holds whole, so her cell names the new state. A move took her section from that cell, even if the command named none.
- **Fix:** A move takes only the section or weight that the command names, or that the clerk changed. Her code gives the rest.
- **Test:** `MemberRowTest.aMoveThatNamesNoSectionRepeatsNoRefusedOne` and `aNewWeightRepeatsNoRefusedMove`.
- **Cost:** None.
