# B212: After a lost data folder, a hold that a fast clock dated wins over a later word

State: fixed

- **Found by:** a model, as the tester of earlier fixes, by reading
- **How it showed:** A hold came from a machine whose clock was a day fast. The counter lost its data folder, and its operator withdrew while it was down. It then held the close for the withdrawn time.
- **Cause:** The copy beside the keys lacked the time at which the hold had come, so at the start it seemed to have come after the withdrawal.
- **Fix:** That time is kept beside the keys too.
- **Test:** `LaterDeadlinesTest.aWordThatAFastClockDatedGivesWayAfterALostDataFolderToo`, which had the withdrawn time before. It was not shown on separate processes.
- **Cost:** One more small file, in the format of a hold.
