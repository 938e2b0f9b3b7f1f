# B900: `roll issue` leaves members out of the register's index

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** With 8,200 to 25,000 members and no fault, 14 of 15 issues left out up to 240. No command found such a member, and `roll add` gave her a second code after she had voted. One flipped bit in the index did the same.
- **Cause:** `RegisterBuilder` stored spares on the caller's thread while another thread stored members on the same connection. A member's index row took `last_insert_rowid()`, which was then a spare's. And the search index alone decided whether an id was taken.
- **Fix:** The builder hands its connection from one thread to the other, and `Database` turns a second thread away. Rows get their places explicitly. Format 5 finds a member by a unique key on her id, and calls the file damaged if the index has an id that the key lacks. No register is written unless the key and the index have every member.
  A file of format 4 is built again from its rows when it is first opened. If a missed member's id went to a second code, her first code stays under `ID (first code)`, so that it can be revoked. Every command that asks the board names such pairs, and those alike under two ids, while both have codes. An addition of that kind that was interrupted can be neither finished nor corrected, so a correction goes to the id that has her code.
- **Test:** `EveryMemberFoundTest`, whose roll crosses two batches, and `FrozenRegistrarTest.aMemberWhomFormat4MissedAndAddedAgainIsReportedUntilOneCodeIsRevoked`.
- **Cost:** A new format, and about 45 bytes a member. A ballot that such a member has already cast twice stands, since no ballot can be taken out.
- **At full size:** A register of 4,200,000 members, with a passphrase, was issued by `scripts/measure-desk`. Every one was found by id, by e-mail address, by name, and by street and town. That was one run.
