# B173: A withdrawn time comes back when the data folder is lost

State: fixed

- **Found by:** a model, as the second tester of the fixes to closing
- **How it showed:** An operator signed a time on her server, and withdrew from another machine. After the loss of its data folder,
  her counter held the close for the withdrawn time.
- **Cause:** A posted hold was saved only in the data folder, and the election folder kept the older one.
- **Fix:** A counter also keeps its latest hold beside its key file, and takes that at each start if it is later.
- **Test:** `LaterDeadlinesTest.aLostDataFolderDoesNotBringAnEarlierWordBack`, which had the earlier word before. The tester's script now exits with 0.
- **Cost:** It needs a folder beside the key file that the node may write in. Without one, `status` names the hold, and `--withdraw` ends it.
