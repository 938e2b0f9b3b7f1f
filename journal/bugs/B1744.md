# B1744: Once the desk has made the codes, a late replica cannot get the election

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A replica's operator stopped her command for the night. The election was signed without her, and the organiser made the codes. The desk then refused to start the set-up, and her command waited for ever.
- **Cause:** The desk took every set-up for one that may change the election.
- **Fix:** Once the codes are out, **Start the set-up** only hands out the signed election. It refuses an election file that would give another.
- **Test:** `DeskPrepareTest.aReplicaGetsTheElectionAfterTheCodesAreOut`.
- **Cost:** None.
