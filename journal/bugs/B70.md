# B70: A signature that is read while it is being copied is never read again

State: fixed

- **Found by:** a model, as the tester of the count
- **How it showed:** Operators copied `extensions/` to their running counters, each file empty for a second. The counters then
  signed the old close.
- **Cause:** A file was marked as read even if it had not decoded, and a hold counted only together with its signature.
- **Fix:** Only whole files are marked. Until then a file holds the close back as the signature that it is named for would, and
  health is `damaged`. A hold counts by itself.
- **Test:** `LaterDeadlinesTest.aSignatureThatIsBeingCopiedHoldsTheCloseAndIsReadOnceItIsWhole` and
  `aHoldKeepsTheCloseBackWithoutItsSignature`, in which it signed the close before. The first reproduction now exits with 0.
- **Cost:** None.
