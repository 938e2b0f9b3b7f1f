# B167: The monitor condemns a record that is being uploaded

State: fixed

- **Found by:** a model, as a lead from the review of B74's fix.
- **How it showed:** with a right `record/result` on the host, and any file of the record missing or short, `monitor --page` said that the result `DIFFERS`, kept it as evidence, and exited with 3.
- **Cause:** a record that failed the audit made any result wrong. That gave "could not tell" as "bad".
- **Fix:** it says that it cannot check the result, with the audit's problem, and `--once` exits with 1.
- **Test:** `FinishedSiteTest.aRecordThatIsBeingUploadedIsNeitherPassedNorCondemned` got `DIFFERENT`.
- **Cost:** a host that changes the result and spoils the record gets status 1 in place of 3, as one that forbids a file always did. A half-uploaded page, and a result beside a whole record that has none, still differ: members are shown those.
