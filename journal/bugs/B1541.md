# B1541: A refused move leaves her new street with her old state

State: fixed

- **Found by:** a model, as a tester ([B1208](B1208.md)).
- **How it showed:** Sections were states. `replace --move` gave a new street, town and state, and the board refused the move. Her letters went to the new town in the old state, and `roll correct` refused the right one.
- **Cause:** One cell was both a line of her address, which holds at once, and her section, which waits for the board.
- **Fix:** Her code owns her section. A new postal address holds whole, and only a change of that cell counts as a move. A move that changes nothing else of her address still waits whole.
- **Test:** `MemberRowTest.aRefusedMoveLeavesHerWholeNewAddressAndHerSection`.
- **Cost:** That cell, at the desk and in a template, is then her address and not her section.
