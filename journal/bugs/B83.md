# B83: A replica takes a rehearsal's history from its peers

State: fixed

- **Found by:** a model, as the tester of the operator's tools
- **How it showed:** New replicas with the rehearsal's keys and addresses took its first 1,024 entries, and the real board could not start.
- **Cause:** Stretches, statuses, sizes and feeds are not signed, and named no election.
- **Fix:** Each path of a sequencer ends with 16 digits of the election id. Requests between workers are left as they are: acks are signed for the election, and fetched bytes are checked by digest.
- **Test:** `RestoreLossTest.aSequencerTakesNothingFromAnotherElection` failed with a 200 for a message that named none. The first reproduction now ends with an empty board and 4 of 4 receipts.
- **Cost:** 17 bytes in each message. Replicas of 0.4.0 cannot talk to these.
- **Tried and failed:** A header. Servers pass on no request header but `range`, and a one-way message has none.
