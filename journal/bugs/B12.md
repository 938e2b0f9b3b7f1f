# B12: Two copies of the registrar's file give two members one code

State: fixed

- **Found by:** a model, in the trial as a returning officer.
- **How it showed:** Two clerks added different members at once, and both printed the same code. With two registrars, an old copy took another member's entry for its own, with no race.
- **Cause:** Both copies take the lowest free spare, and an amendment does not name its member. So both made the same bytes, and "that spare is activated" passed for "my change was logged".
- **Fix:** The signature's nonce takes a hash of the journalled change, so entries for different members differ and only one gets a receipt. An interrupted change is settled by the log's own entry, from the new `GET /spares/I`. A copy that has lost a spare to another hands out no added member's code, since the other may have added her too. The record's format is unchanged.
- **Test:** `OneCodeEachTest`: `twoClerksNeverGiveOutOneSpare`, `twoClerksNeverGiveOnePersonTwoSpares` and `anOldCopyDoesNotTakeAnotherMembersEntryForItsOwn`. They force the race, and each got a code before. Both first reproductions pass.
- **Cost:** One more question to the board for each interrupted change, and for each that the second registrar has posted. Not timed.
- **Tried and failed:** A random mark was rejected on paper: a restored first registrar who asks again for the same member could then not tell the entry for hers.
