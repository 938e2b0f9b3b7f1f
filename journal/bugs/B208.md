# B208: A withdrawal from before an upgrade is lost with the data folder

State: fixed

- **Found by:** a model, as the tester of earlier fixes
- **How it showed:** An operator withdrew a time from another machine, under release 0.4.0. After the upgrade and the loss of its data folder, her counter held the close for that time again.
- **Cause:** The fix of B173 wrote a hold beside the keys only when it arrived.
- **Fix:** A counter also writes its latest hold there at each start, as it does its opening.
- **Test:** `LaterDeadlinesTest.aWordFromBeforeItWroteBesideItsKeysOutlastsTheDataFolderToo`, which had the withdrawn time before.
  The tester's script now exits with 0.
- **Cost:** One small write at each start.
