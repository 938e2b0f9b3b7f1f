# B592: Three late authorities cost a full service 7% of its receipts

State: open

- **Found by:** `quorate crowd`, once it charged for escrow
- **How it showed:** At 1.5 times capacity, with three authorities that answer frames after 6.9 s, receipts were 0.93 of a healthy run's over 30 s. The test's limit is 0.95.
- **Cause:** Three escrow slots cost a sealer more CPU than three masks save. With free escrow the ratio is 1.04, so nobody waits for the late ones.
- **Test:** `LingeringTest.theirEscrowCostsAFullServiceUnderATwentiethOfItsReceipts`
- **Fix:** None yet. [Cheaper arithmetic](../arithmetic-near-its-floor.md) left escrow's share as it was.
- **It may be the simulator's.** Its table prices a mask at 115 µs, and three escrow slots at 730. On one EPYC they take 193 and 614, and on a Xeon about 114 and 320. With the EPYC's costs of a mask, a session and escrow, the ratio is 1.00.
  The table is unchanged, since every crowd test's capacity rests on it. A drill with three late authorities would settle this.
