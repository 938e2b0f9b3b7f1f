# B570: One code holds any number of opens while an authority is away

State: fixed, and never released

- **Found by:** a model, in [the review of version 3](../review-of-version-3.md).
- **How it showed:** With authority 7 down, a member sent ten opens that each wanted masks from 1, 2, 3 and 7. All ten stayed unanswered, though she may have only four sessions. A code may send ten requests a second, and a request in flight is never cut, so one code could in time fill a server's connections.
- **Cause:** Version 3 waits without limit for the notes that a ballot needs, where version 2 gives up after 7.5 s. Such an order frees its place at the gate, and outlived its session, so nothing counted it.
- **Fix:** An order ends with its session, and its open gets a 404. So the limits on sessions bound orders too.
- **Test:** `EscrowTest.opensThatInsistOnADeadAuthorityEndWithTheirSessions` failed before, with ten held.
- **Cost:** One more pass over the waiting orders at each tick.
