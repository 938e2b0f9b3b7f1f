# B164: One liar can delay a ballot twice over

State: fixed

- **Found by:** a model, as a lead of the second tester of the fixes to closing
- **How it showed:** In a test, an authority refused probes for 6.5 s, answered one, and then held her order. The threat model allows it 7 s in all.
- **Cause:** It was sent no order while it refused, and owed one only from when that was sent.
- **Fix:** It owes a session's order from when the sealer could have sent it.
- **Test:** `line.RelayTest.refusingProbesAndThenHoldingHerOrderDelaysHerOnlyOnce`, which fails when the fix is taken out.
- **Cost:** None known.
