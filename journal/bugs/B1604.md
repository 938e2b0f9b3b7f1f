# B1604: The portal turns away a member whose mailbox is full

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** The mail server deferred her address alone, and "Go to my ballot" said "We cannot mail you now" at each try.
- **Cause:** The fix of [B1209](B1209.md) took every deferral for a server that is down.
- **Fix:** An answer about her own address or mailbox lets her in, and her mail is tried again later.
- **Test:** `MailTroubleTest.aFullMailboxDoesNotKeepHerFromThePortal`.
- **Cost:** None.
