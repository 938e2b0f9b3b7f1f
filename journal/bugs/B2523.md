# B2523: Ten seconds after the close, servers told members of it at a sixth of their rate

State: fixed

- **Found by:** a model, tracing `quorate crowd --small close-in-backlog`. No release had it.
- **How it showed:** Handshakes fell from 8,700 a second to 1,450, while a backlog waited for the proof of the close.
- **Cause:** Seats follow the sessions opened in the last ten seconds, and none is opened after the close.
- **Fix:** A member who is told of the close counts as served.
- **Test:** `FrontDoorTest.seatsGrowWithTheMembersWhoAreToldOfTheClose`.
- **What stays:** Each member still needs a handshake for the proof, in the order of her coming. So one who comes after the close waits behind the backlog. Nobody earns credit then, so many members behind one address are served at a flood's rate.
