# B1606: With a spent mail quota, her address changes with no warning to the old one

State: fixed

- **Found by:** a model, as a tester, by reading.
- **How it showed:** The server refused the warning with "daily sending limit exceeded" or "relay access denied", and the correction was approved.
- **Cause:** Every 5xx answer counted as a dead mailbox.
- **Fix:** It does so only if her mailbox is full or gone. A tester of the fix added greylisting and a bad sender's address to what says nothing of that. Otherwise nothing is changed, as when the server is down.
- **Test:** `MailTroubleTest.aFullOldMailboxDoesNotBlockHerNewAddress`.
- **Cost:** If the server's policy always bars her old address, the correction needs `roll correct`.
