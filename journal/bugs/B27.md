# B27: Four sign a later deadline, and the board closes at the old one

State: fixed

- **Found by:** a model, as the first check of the promises
- **How it showed:** An authority signed the close when the grace ended, and then an extension. Its old signature made the fourth
  for the close. `extend` could also say that the extension would take effect when the close had won.
- **Cause:** Each counter signed the close by itself, however few others would, and a signature cannot be recalled. `extend` never
  looked for the close after it had signed.
- **Fix:** A counter first tells the workers that it is *willing* to close, which binds nobody. It signs only when it knows, of
  t - 1 others, by more than f replicas each, that they were willing at one moment with it. That follows from the numbers that workers give to their calls, with no clock. So
  while the close lacks its t, no honest signature exists for a liar to keep. A worker also drops a signature on the close when it
  first sees its author's on a later time. `extend` tells every worker, looks for the close, and exits with 1 if that won.
- **What no fix can give:** An extension that is completed *after* t authorities were willing at once, on a board that had a
  quorum past the grace, can lose. That is not one "signed before the board came back" (P56), and `extend` says that the close may
  win. Take a run in which nobody extends: the t sign, and a quorum finalizes the close, as P55 demands. Let a later time be
  signed one message delay before that finalization. No replica can tell the two runs apart, and undoing the close would break P5.
- **Test:** `AgreeingToCloseTest.anExtensionWinsThoughSomeOfItsSignersHadBeenWillingToClose`, in which a lying replica closed the log
  before. `WillingAuthoritiesTest` runs seeded delays and restarts, and `model/agreeing.pml` finds the fault when it is planted.
  `ExtendingTest.itSaysSoIfTheCloseWinsWhileItRuns` covers the command. The first reproduction, the rig's `extension-loses`, now passes.
- **Cost:** The close takes about four more rounds of a counter, which are 0.5 s each; not measured. The t counters must be up at one time.
- **Tried and failed:** Dropping the signature at honest workers was built first, and is not enough against a lying replica. On
  paper: workers could refuse a close one of whose signers has since signed a later time, but a lying authority could then keep
  every close from its acks. Counters could ask each other directly, but the close would then need them to reach each other. Letting each worker decide caused [B189](B189.md).
