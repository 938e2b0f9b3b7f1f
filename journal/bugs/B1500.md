# B1500: A dead peer's unfinished bodies are kept for five minutes

State: fixed

- **Found by:** a model, by reading the fix of [B1270](B1270.md).
- **How it showed:** In a test, a peer's link died within a body, and the server kept that connection. Such bodies count against the memory that all of that organisation's processes share.
- **Cause:** A peer's body had five minutes, whether or not any bytes came.
- **Fix:** The server closes a peer's connection that has sent no byte for 20 s within a body.
- **Test:** `SilentPeerTest.aPeerThatStopsWithinABodyIsLetGo`.
- **Cost:** A peer that is paused for longer within a body connects again.
