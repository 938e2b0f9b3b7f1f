# B1015: A stopped mailing lists only some of those whom it did not reach

State: fixed

- **Found by:** a model, as a tester.
- **How it showed:** A server's quota stopped a run of 60: 10 were mailed, 20 listed, and 30 neither. It did exit with 1.
- **Cause:** `MailReport.leftUnsent` lists only those who were deferred.
- **Fix:** The rest are listed as "not tried".
- **Test:** `RelayTroubleTest.aStoppedMailingListsAllWhomItDidNotReach`.
- **Cost:** A stopped mailing keeps those rows in memory until it has written them.
