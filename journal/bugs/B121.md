# B121: A withdrawn time comes back to a rebuilt authority, and holds the close

State: fixed

- **Found by:** a model, as the tester of the fixes to closing
- **How it showed:** An authority withdrew a time, and lost its machine. Set up again, it waited for that time.
- **Cause:** The exchange of signatures, which is new, gave it its own back. With no hold every signature of its own stands, as
  release 0.3.0 needs.
- **Fix:** With no hold, a counter takes its own signature from nobody, unless as a part of a whole extension. `extend` sends the
  hold first.
- **Test:** `LaterDeadlinesTest.itsOwnSignatureFromOthersHoldsNothingBack`, in which it held the close before.
  The tester's script now exits with 0.
- **Cost:** None.
