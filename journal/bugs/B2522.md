# B2522: On a starved machine, a drill's members took their own delay for the servers' silence

State: fixed

- **Found by:** models, in cold drills and the demo on crowded cores. No release had it.
- **How it showed:** Almost no receipts for a minute, and seven handshakes a visit, while the servers' arithmetic was idle for two thirds of the time.
- **Cause:** One event loop played all members, and got 7% of a core beside a dozen compiling JVMs. Each step of a connection waited seconds for that loop. She counted that against the server and tried another, whose handshake slowed the same loop.
- **Fix:** Her time for a try starts after her loop has had one turn for each round trip. A member with a device of her own was never affected.
- **Test:** `HomeTest.aStarvedEventLoopIsNoServersSilence`.
- **What stays:** Such a machine is still slow: its first receipts take 15 s. [The journal](../second-handshakes.md#a-starved-cold-start) has the figures.
