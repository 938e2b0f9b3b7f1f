# B227: `receipt check` says "voting has not closed" on one replica's old head

State: fixed

- **Found by:** a model, as the third tester of the clients
- **How it showed:** One replica had missed the close, and was the only one left running. The command said "not yet, since voting has not closed", though the site's copy had the result.
- **Cause:** A head with no close under it was taken for the present.
- **Fix:** "Not yet" needs f + 1 replicas' current word that the board is open, as on the page. Without it the command tries the site's copy, and otherwise says "not known".
- **Test:** `ReceiptCommandTest.oneReplicaWithNoQuorumDoesNotShowThatVotingIsOpen` got "not yet" before. Only the first reproduction covers the site's copy, and it now exits with 0.
- **Cost:** One more question while voting is open, and 8 s if the board has no quorum.
