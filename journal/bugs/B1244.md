# B1244: An election of version 1 of paper voting keeps two faults

State: open

- **Found by:** a model, by reading.
- **How it shows:** In a paper election that an earlier release set up, the paper officer can add an envelope ([B1046](B1046.md)), and there is no result without her key ([B1044](B1044.md)).
- **Cause:** Its signed definition has the earlier rules, and its letters are in the post.
- **Test:** `PaperAuditTest.thePaperOfficerAloneCannotMakeUpAnEnvelope` and `SignedEnvelopesTest.anEarlierElectionCanHaveADeputyToo` are expected to fail.
- **Why it stays:** All that is on such a label follows from her key and the roll, so she can make any evidence of an envelope that a real one would give her. The registrar's codes could check labels without her key, but that election's verifiers take counts only under it, and the rules of a signed election cannot change. This argument is model-reviewed.
- **See also:** [B1602](B1602.md), for cancelled letters.
