# B2054: A server that calls every mailbox full changes an address unannounced

State: fixed

- **Found by:** a model, as a new user, with a made-up answer. We know no provider that sends it.
- **How it showed:** The server answered every `RCPT TO` with `452 4.2.2 Over quota`. An approved change of address was made, and nobody was warned.
- **Cause:** The fix of [B2070](B2070.md) took that answer at that step to be about her mailbox.
- **Fix:** Before it goes on without telling her, the desk asks whether the server takes another address: her new one, or else the sender's.
- **Test:** `MailTroubleTest.aServerThatCallsEveryMailboxFullChangesNoAddress`.
- **Cost:** If her mailbox is gone, only her postal address changes, and the server takes no mail for the sender, the change needs `roll correct`.
