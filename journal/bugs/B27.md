# B27: Four sign a later deadline, and the board closes at the old one

State: partly fixed

- **Found by:** a model, as the first check of the promises
- **How it showed:** An authority signed the close when the grace ended, and then an extension. Its old signature made the fourth
  for the close. `extend` could also say that the extension would take effect when the close had won.
- **Cause:** Workers kept signatures on the close for ever, and `extend` never looked for the close after it had signed.
- **Fix:** A worker drops an authority's signature on the close when it first sees that authority's on a later time. `extend`
  tells every worker, looks for the close, and exits with 1 if that won. It promises the extension only while the grace has not
  ended and every counter holds it whole. What is left: after the grace, a lying replica can keep a signature on the close and
  complete the entry itself. `extend` then says that the close may win.
- **Test:** `DeadlineTest.aSignatureOnALaterTimeTakesBackOneOnTheCloseButOnlyOnce`, in which the log closed before, and
  `ExtendingTest.itSaysSoIfTheCloseWinsWhileItRuns`. The rest is the expected failure
  `DeadlineTest.aCloseIsRefusedOnceOneOfItsSignersHasSignedALaterTime`. The first reproduction, a scenario of a patched rig, was
  not rerun.
- **Cost:** Not measured.
- **Tried and failed:** On paper only: workers could refuse a close one of whose signers has since signed a later time. A lying
  authority could then give its close signature to one worker and its later time to the rest, so that no close gets its acks. And
  a liar that has four signatures can have the close certified before anyone signs a later time, and hand it in afterwards. A
  signature that has left cannot be recalled.
