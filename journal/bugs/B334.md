# B334: With the board off, `status` forgets an extension and the close

State: fixed

- **Found by:** a model, as the tester of the fix of [B213](B213.md)
- **How it showed:** With the replicas off and every counter up, `status` gave the first deadline, called the close overdue, and advised a signer to withdraw. It did so after the count too.
- **Cause:** With no word from a replica it took the definition, and gave advice from that.
- **Fix:** Unless a quorum of replicas answers, it adds what `KnownLog` learns from the authorities, as `extend` does. With no replica at all it does not call the close overdue, and gives no count of openings.
- **Test:** `StatusProbeTest.withTheBoardOffItGoesByWhatTheAuthoritiesKnowOfTheLog` failed with "nobody can tell". The tester's script now exits with 0.
- **Cost:** One more request to each counter and two to each server, sent with the others.
