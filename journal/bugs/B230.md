# B230: A worker names its dead sequencer's old address

State: fixed

- **Found by:** a model, as the third tester of the operator's tools
- **How it showed:** After `notice move`, `/health` and `status` said "its sequencer at OLD does not answer".
- **Cause:** The message had the definition's address, by which a process is known for good. So did the names of a reader's sources and one error of `start-late`, and a peer port kept the address that it had at the start.
- **Fix:** Each looks the address up when the message is made.
- **Test:** `HealthTest.aWorkerNamesASequencerThatHasMovedByItsNewAddress` never saw the new address before. The other three messages have no test. The first reproduction now exits with 0.
- **Cost:** None.
