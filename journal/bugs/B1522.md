# B1522: Three lying authorities can flood an honest one until its slots go into escrow

State: fixed

- **Found by:** a model, as a tester of [B1271](B1271.md)'s fix.
- **How it showed:** Three liars each kept eight frames of 47 orders open at an honest server with one core. With 120 questions its slot was in escrow in 13 of 20 ballots, and with 18 questions in 1 to 13.
  That slot and the liars' seeds give her answers to a future quantum computer.
- **Cause:** A round took up to 141 masks from each peer, and answered all frames at its end. An honest frame waited for two rounds, which could outlast the linger. Honest notes then rightly named that server.
- **Fix:** The authorities take turns, one mask at a time. A server issues 32 masks in a pass, and answers each frame with its last mask. A new frame joins the next pass, so it waits for the pass in progress, and for as many of each liar's masks as it orders itself. No client changes.
- **Test:** `RoundsTest.threePeersThatFloodAServerDoNotMakeItLateForTheOthers`.
- **Cost:** Smaller batches. In simulation, full servers give about 1% fewer receipts.
- **See also:** [The design](../masks-in-turns.md), for the figures and the attempt that failed.
