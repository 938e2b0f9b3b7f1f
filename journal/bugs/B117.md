# B117: An `extensions/` folder left from another election keeps this one from closing

State: fixed

- **Found by:** a model, as the tester of the fixes to closing
- **How it showed:** An election's folder was copied over that of a rehearsal which had been extended. The signers' counters
  reported damage, and signed no close.
- **Cause:** The fix of B20 took every file that did not decode for a damaged guard.
- **Fix:** In the election folder, a file of the right length and header that is not signed for this election is ignored. A short
  or unreadable one is still damage, and so is any in the data folder, which belongs to one election and has a copy of all that
  the counter has read. A signature whose bytes rot in the election folder before the counter has ever read it is therefore
  missed.
- **Test:** `LaterDeadlinesTest.anotherElectionsFilesInItsElectionFolderHoldNothingBack`, in which health was `damaged` before.
  The tester's script now exits with 0.
- **Cost:** None.
