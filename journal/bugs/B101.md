# B101: `notice move` puts a healthy authority on standby

State: fixed

- **Found by:** a model, as the tester of secrecy
- **How it showed:** From the notice until the restart at the new address, every ballot had a standby slot for that authority.
- **Cause:** Its peers dropped the old address at once.
- **Fix:** `MovingServers` sends a sealer's frames to the latest of a server's addresses that has answered, and keeps trying the later ones. The pinned key is the same.
- **Test:** `SocketsTest.anAuthorityThatHasAnnouncedAMoveIsAskedAtItsOldAddressUntilItsNewAnswers`. It saw no more frames at the old address. The first reproduction passes.
- **Cost:** Up to five connection attempts a second from each sealer, until the move is made.
