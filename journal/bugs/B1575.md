# B1575: With storage blocked, a reload makes a member who came in time late

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** Her browser blocked site data. She was at her review before the deadline, reloaded in the grace period, and was told that the deadline had passed. All 4 who tried got no vote.
- **Cause:** Without storage, the tab's history entry kept only a finished ballot, and not her ticket.
- **Fix:** It keeps each member's ticket too, until her ballot is made. That also outlasts Leave and the idle lock.
- **Test:** `next-person.test.ts`, "a browser that refuses storage keeps her first ticket".
- **Cost:** The history entry holds her roll index and the time at which she came, as storage otherwise does.
