# B1244: An election of version 1 of paper voting keeps two faults

State: open

- **Found by:** a model, by reading.
- **How it shows:** In a paper election that an earlier release set up, the paper officer can add an envelope ([B1046](B1046.md)), and there is no result without her key ([B1044](B1044.md)).
- **Cause:** Its signed definition has the earlier rules, and its letters are in the post.
- **Test:** `PaperAuditTest.thePaperOfficerAloneCannotMakeUpAnEnvelope` and `SignedEnvelopesTest.anEarlierElectionCanHaveADeputyToo` are expected to fail.
- **See also:** [B1602](B1602.md), for cancelled letters. [Version 2](../signed-envelopes.md) has neither fault, and every new election gets it.

Both proofs are model-reviewed.

## No program can refuse her made-up envelope

Take a member who does not vote online. In one election she posts her paper. In another she does not, and the officer adds the same paper.

1. The log, the roll, the registrar's file and the authorities' files are the same in both, since posting a letter touches none of them.
2. A real envelope brings the officer its label and nothing else that is the member's own. The label is a hash of the election's id, the index and `pk P_i`. The officer has `pk`, and the roll has `P_i`, so she can work it out in the second election too.
3. So she can give every program the same input in both. One that refuses the second refuses the first, and loses a real vote.

New letters do not help: the old ones must still count, and the officer would say that an old one came. Only someone who sees the envelopes can tell the two apart.

## No result that its verifiers accept can do without her key

1. The verifiers of `7191dd6e` give a decision only for counts that are signed under `PK`, which the signed definition names. Making such a file without `pk` is forging her signature.
2. Deciding without the paper would lose its votes.
3. A label can be checked only with `pk`, or with the member's own secret. Anything else would solve Diffie-Hellman. So once the registrar has destroyed her file and the codes, no deputy can tell a member's envelope from a stranger's.

That leaves one way, which is possible and was not taken. While the registrar's file exists, new verifiers could accept a deputy whose labels she checks. The same record would then be decided for new verifiers, and wrong for those that its members were given. It would also give the authorities a power over the paper that the signed definition denies them.
