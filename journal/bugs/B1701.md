# B1701: A late member whom an old copy lacks cannot be revoked

State: fixed

- **Found by:** a model, as a tester of the fix of [B1427](B1427.md).
- **How it showed:** Two registrars added a member. The board and one registrar's file were lost, and the other's list put the addition back. Her code could vote, but `revoke` and `replace` said "there is no member" to the registrar who had an older copy.
- **Cause:** The board and the lists name no member, so that copy knew only that a spare had gone out.
- **Fix:** `roll correct ID --spare N` tells it who holds the spare. It takes each of her amendments from the board. An old copy lists the spares whose holders it lacks, and `lookup` shows a member's spare. With two registrars a wrong number revokes nothing, since each checks a request against her own file.
- **Test:** `UnknownMembersTest`.
- **Cost:** One option. A request could have told the second registrar, but nothing goes from her to the first.

After 0.6.0, [a journal at the authorities](../the-register-as-a-cache.md#tests) replaced the backup that got each change, and the export. That page says where their tests went. For a journal that is lost together with her file, see [B2011](B2011.md).
