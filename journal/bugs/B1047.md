# B1047: A clerk cannot cancel a stolen letter's envelope

State: fixed

- **Found by:** a model, by reading.
- **How it showed:** A new code [leaves the old envelope good](../envelopes-and-new-codes.md). If the member then did not vote, a thief's envelope counted. Only `roll revoke` and then `roll add` cancelled it. The desk had no such step, and the board refused it past the cap on revocations.
- **Cause:** The log had one kind of replacement.
- **Fix:** In [version 2 of paper voting](../signed-envelopes.md) a replacement can cancel her letters: by a box at the desk, or `roll replace --cancel-letters`. `paper sort` sets those envelopes aside, and both verifiers refuse counts that have one. It is in the log before the close, so no two counts can differ by it. Earlier elections are [B1244](B1244.md).
- **Test:** `CancelledLettersTest`, and `SignedEnvelopesTest.aCancelledLetterCountsForNobodyAndAnyOtherForHerNewCode`.
- **Cost:** One option, one box, and one more kind of line in the register's journal.
