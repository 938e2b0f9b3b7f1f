# B1244: An election of version 1 of paper voting keeps its faults

State: open

- **Found by:** a model, by reading.
- **How it shows:** In a paper election that an earlier release set up, the paper officer can add an envelope ([B1046](B1046.md)), there is no result without her key ([B1044](B1044.md)), and only `roll revoke` and `roll add` cancel a letter ([B1047](B1047.md)).
- **Cause:** Its signed definition has the earlier rules, and its letters are in the post.
- **Test:** `PaperAuditTest.thePaperOfficerAloneCannotMakeUpAnEnvelope`, `SignedEnvelopesTest.anEarlierElectionCanHaveADeputyToo` and `CancelledLettersTest.aNewCodeCancelsLettersInAnEarlierElectionToo` are expected to fail.
- **Why it stays:** All that is on such a label follows from her key and the roll, so she can make any evidence of an envelope that a real one would give her. Without her key, nobody at the count can tell a real label from a false one. And the log's rule of a signed election cannot change.
- **Model-reviewed:** The first two faults cannot be mended. The registrar's codes could check labels, but that election's verifiers take counts only under her key. The third could be mended outside the log: the registrar would hand her a list of cancelled letters. That was not built.
