# B280: `receipt check` refuses a good receipt on one replica's wrong answer

State: fixed

- **Found by:** a model, as the fourth tester of what the commands report
- **How it showed:** The one replica left on had missed her ballot, or the replicas served the next election. The command failed, though the site's copy had her ballot and the close.
- **Cause:** Only silence led to the site's copy.
- **Fix:** A wrong answer yields to a copy that has her ballot before a certified close. An unfinished copy does not count, since it could hide that the board has lost the ballot.
- **Test:** `ReceiptCommandTest.oneReplicaWithNoQuorumDoesNotShowThatVotingIsOpen` now ends with this case, and got status 1 before. The first reproduction now exits with 0.
- **Cost:** Not measured.
