# B2055: A correction gives a member another member's address with no doubt

State: fixed

- **Found by:** a model, as a new user.
- **How it showed:** A clerk changed one member's e-mail address to another's. Neither the clerk nor the approver was told, and that mailbox got two codes.
- **Cause:** Only a newcomer's address was compared with the members'.
- **Fix:** A correction's new e-mail or postal address raises the same doubt, when it is asked for and again when it is approved. `roll correct` names the other member in a note. It does not refuse, since the registrar's own list may give a household one mailbox too.
- **Test:** `SpellingsTest.aCorrectionToAnotherMembersAddressIsADoubtToo`.
