# B592: Three late authorities cost a full service 7% of its receipts

State: fixed

- **Found by:** `quorate crowd`, once it charged for escrow
- **How it showed:** At 1.5 times capacity, with three authorities that answer frames after 6.9 s, receipts were 0.93 of a healthy run's over 30 s. The test's limit is 0.95.
- **Cause:** The simulator's table, and not the product. It priced three escrow slots at 6.3 masks. Measured, they cost about as much as the three masks that they replace: 3.2 on an EPYC with AVX2, and 2.8 on a Xeon.
  With free escrow the ratio is 1.04, so nobody waits for the late ones. No drill has timed this case.
- **Fix:** The two entries for escrow now stand to a mask as [the EPYC's](../arithmetic-near-its-floor.md) do: in µs, mask 195, escrow 335, and 93 a slot. Taking all of that machine's costs would move the capacity for which the other scenarios were set.
- **Test:** `LingeringTest.theirEscrowCostsAFullServiceUnderATwentiethOfItsReceipts`. Its limit is unchanged.
