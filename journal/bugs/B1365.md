# B1365: On an old copy, a new street lifts the guard on her stolen mailbox

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Her code and e-mail address had been replaced in a register that was then lost. On the backup, a correction of her street let "Send my code again" mail the old mailbox.
- **Cause:** [B928](B928.md)'s guard ended with any address.
- **Fix:** It ends only when her e-mail address is given, unless she has none.
- **Test:** `OldCopyTest.itMailsHerAnotherCodeOnceHerAddressIsChecked`, seen failing.
- **Cost:** None.
