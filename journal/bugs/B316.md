# B316: After a kill between a write and its sync, the next run acts on unsynced bytes

State: fixed

- **Found by:** a model, as the tester who checked clients' requests against the promises.
- **How it showed:** `quorate vote` posted a ballot whose name was not synced, and a worker served a head that was not. The tester showed that order of events, and no power cut after it.
- **Cause:** Each trusted what it read at its start.
- **Fix:** Opening a data folder syncs it, and so does opening the file of a saved head.
- **Test:** `DataFolderTest.theNamesThatAnEarlierHolderLeftAreSynced` and `HeadFileTest.aHeadThatIsReadIsSynced` failed with "is not synced". The first reproduction holds every sync of the second run. `vote` now posts nothing, and the worker does not start, which that script reports as a failure to set up.
- **Cost:** Two syncs at a start. Not measured.
