# B1207: `roll export` takes a board that is slow to connect for a stopped one

State: fixed

- **Found by:** a model, reading the code.
- **How it showed:** It would have written a list while the board could still take amendments.
- **Cause:** The probe's 3 s included making the connections.
- **Fix:** It asks for the replicas' marks first, with the whole of `--wait`.
- **Test:** `SharedRegisterTest.exportDoesNotTakeABoardThatIsSlowToConnectForAStoppedOne`.
- **Cost:** None.
