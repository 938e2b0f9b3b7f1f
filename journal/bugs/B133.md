# B133: Whoever has her code can read her standby shares

State: fixed in version 3 of the ballot; open in elections of versions 1 and 2

- **Found by:** a model, in comparing the documents with the promises.
- **How it showed:** The code and the record give the mask of each standby slot. Those are at most three shares, so reading her ballot takes one more: an authority's help, or [B99](B99.md).
- **Cause:** A standby mask must be known to her and to an authority that is away, and a public table must vouch for it. So it is fixed before voting, from the only secret that she has.
- **Fix:** None is possible in version 2 of the ballot. Its verifiers accept a standby slot only with the table's pads, and the tables are in the manifest. With [two registrars](../../docs/registrar.md#two-registrars), neither code alone gives them.
- **In [version 3](../ballot-version-3.md):** The share is encrypted to the absent authority, and the ballot's proof covers the ciphertext. Her code only signs.
- **Test:** `EscrowSecrecyTest.herCodeAndThreeAuthoritiesDoNotReadABallotWithThreeEscrowSlots`. For version 2, `OpeningSecrecyTest.herCodeDoesNotGiveHerStandbyShare` is expected to fail.
- **Cost:** None.
- **Tried and failed:** On paper, within version 2: refusing standby slots stops all casting when one authority is down. The sealer's re-randomising happens under the mask, so it hides nothing from someone who has the mask. A mask that she draws herself and encrypts to the absent authority lets one member spoil that authority's opening, unless she proves that the encryption is right. That proof, or a pad that the other authorities hold in shares and release once, would work. Both need new tables, a new ballot and new verifiers, and neither was built.
- **See also:** [What old formats keep](../what-old-formats-keep.md).
