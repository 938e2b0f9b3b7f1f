# B1426: On an old copy of the register, a new street lets a code go to her old mailbox

State: open

- **Found by:** a model, as a tester of the fix of [B928](B928.md).
- **How it showed:** Her mailbox was stolen, and she got a new address and code. The registrar then lost her disk, and went on with a backup that had been detached. After `roll correct` had given the member a new street, "Send my code again" mailed a code to the old mailbox. The thief voted, and her own code was revoked.
- **Cause:** An old copy mails no code to a member whom it has followed on the board, until her address is given again. `Holder.givesAnAddress` takes a street or an e-mail address for that, and one flag covers both.
- **Test:** `OldCopyTest.aNewStreetDoesNotVouchForHerOldMailbox` is expected to fail.
- **Why it stays:** No fix was tried.
