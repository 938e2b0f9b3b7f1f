# B2049: One name's tries count for another

State: fixed

- **Found by:** a model, as a reader.
- **How it showed:** From one address, a good sign-in cleared the wrong passwords of any name that shared 8 bits of its hash, and ten wrong ones locked that name out.
- **Cause:** Eight bits kept one address from filling the table.
- **Fix:** Each name has its own count, and an address has at most 256 counts.
- **Test:** `AttemptsTest`.
- **Cost:** None.
