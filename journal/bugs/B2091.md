# B2091: Back online, she waits out a gap and misses the deadline

State: fixed

- **Found by:** a model, trying 0.6.0 as a new user would.
- **How it showed:** She came back 8 s before the deadline, and her next try came after it. Meanwhile she was told that too few servers answer.
- **Cause:** Tries that failed while she was offline had stretched her gap to 12 s. Nothing told the client of her return. Silence was always put down to the servers.
- **Fix:** `Connection` owns the state of her link, with the site's host as its witness. A return starts her pace afresh, and a return to the tab ends the gap.
- **Test:** `not-known.test.ts`, "her next try waits for no gap once she is back".
- **Cost:** One `HEAD` request to the site every 10 s while she is told of a silence.
