# B1522: Three lying authorities can flood an honest one until its slots go into escrow

State: open

- **Found by:** a model, as a tester of [B1271](B1271.md)'s fix.
- **How it shows:** Three liars each kept eight frames of 47 orders open at an honest server with one core. With 18 questions its slot was in escrow in 13 of 20 ballots while it made 2,114 masks a second, and in 1 of 20 at 3,812. With 120 questions it was 13 of 20. With one liar, or none, it never was.
  That slot and the liars' seeds give her answers to a future quantum computer.
- **Cause:** A round takes up to 141 masks from each peer, whatever they cost, and answers all frames at its end. An honest frame waits for two rounds, which can outlast the linger. Honest notes then rightly name that server.
- **Test:** `RoundsTest.threePeersThatFloodAServerDoNotMakeItLateForTheOthers` is expected to fail.
- **Why it stays:** No fix has been tried. Rounds could be bounded by time, with the peers that ask least answered first. That changes the batches that the peak rate rests on, and needs timing.
