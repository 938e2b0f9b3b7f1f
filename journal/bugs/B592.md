# B592: Three late authorities cost a full service 7% of its receipts

State: open

- **Found by:** `quorate crowd`, once it charged for escrow
- **How it showed:** At 1.5 times capacity, with three authorities that answer frames after 6.9 s, receipts were 0.93 of a healthy run's over 30 s. The test's limit is 0.95.
- **Cause:** Three escrow slots cost a sealer more CPU than three masks save. With free escrow the ratio is 1.04, so nobody waits for the late ones.
- **Test:** `LingeringTest.theirEscrowCostsAFullServiceUnderATwentiethOfItsReceipts`
- **Fix:** None yet. It needs a cheaper commit with escrow.
