# B503: One stray 404 gives "The record is NOT valid"

State: fixed

- **Found by:** a model, testing release 0.5.0
- **How it showed:** A host served a valid record, and answered 404 once for a bundle, the roll or a table.
- **Cause:** The audit believed any 404 from a host that still served the manifest. Three readers each decided for themselves what a missing file meant.
- **Fix:** `RecordSource.lacking` decides it. Only a local folder can prove that it lacks a file. The word of a host, or of all replicas, gives an error and no report.
- **Test:** `NoVerdictTest.theHostAnswers404Once` and `everyReplicaSaysThatItLacksAFile` got a report before. The second replaces `aFileThatEveryReplicaLacksIsAVerdict`, which asserted the bug.
- **Cost:** A host that has really lost a file gets no verdict either. The audit still exits with 1, and names the file.
- **Tried and failed:** On paper: asking again. A stale server can answer twice.
