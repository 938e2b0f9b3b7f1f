# B1633: After a refused move, any later `--move` repeats it

State: open

- **Found by:** a model, as a tester of the fix of [B1541](B1541.md).
- **How it showed:** Sections were states, and her move to a new address was refused at a section's cap. A change of her weight alone was then refused at that cap too. It showed once, and its control passed.
- **Cause:** Her new address holds whole, so her cell names the new state. `--move` takes her section from that cell, even if the command names none.
- **Test:** `MemberRowTest.aMoveThatNamesNoSectionRepeatsNoRefusedOne` is expected to fail.
- **Why it stays:** No fix was tried. The mixed address that B1541 mended could send her code astray, which is worse.
