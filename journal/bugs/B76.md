# B76: A browser calls a ballot counted that the log lacks, and does not post it again

State: fixed

- **Found by:** a model, as the tester of the clients
- **How it showed:** After a restore that lost her ballot, her page said that the record held it, and after the close that it was counted. The receipt page said that the record could not be reached.
- **Cause:** A stored receipt was final, and a log that was shorter than the receipt's head was taken for no answer.
- **Fix:** A stored receipt is shown at once, and its ballot is posted again. That gives the same receipt, a new one, or a proven refusal, which has a view of its own. "Part of the count" is said only after the receipt page's check. A log that is too short at a quorum of replicas, or beside a result, is a finding.
- **Test:** `false-words.test.ts`, "a ballot that the log has lost is posted again...". It failed at its first assertion, on the receipt page. The first reproduction passes.
- **Cost:** One post whenever a stored receipt is shown, and one bundle's download after the close. Not measured.
