# B206: After a lost data folder a counter keeps its hold, but not its signature

State: fixed

- **Found by:** a model, as the tester of earlier fixes
- **How it showed:** An operator signed a later time from another machine, while only her counter was up. It then lost its data folder. Three more signed, and there
  was neither an extension nor a close, while `status` listed four signers.
- **Cause:** The fix of B173 kept the hold beside the keys. The signature was only in the data folder.
- **Fix:** A counter signs the time that its hold names, if it lacks that signature. Only its own keys can make a hold, and `extend` makes one only for a time that it signs or that the log has.
- **Test:** `LaterDeadlinesTest.afterALostDataFolderItStillHasItsSignatureOnTheTimeThatItHoldsFor`, in which the board got no extension before.
  The tester's script now exits with 0.
- **Cost:** None.
