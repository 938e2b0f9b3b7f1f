# B1064: A block that is damaged in every journal needs a restore, and key files are not checked for rot

State: fixed

- **Found by:** a model, reading [the journal](../bit-rot.md).
- **The block:** That page was out of date. `ChainMender` already pieces such a block together, as `StartTest.aBlockThatIsNotCommittedYetAndIsDamagedInEveryJournalIsPiecedTogether` shows.
- **The key file:** A node read it only as it started. It now reads it every few seconds, and warns in its log and at `/health` while it differs. It does not write the file back, which would undo a new passphrase or an erasure.
- **Test:** `KeyFileWatchTest`.
