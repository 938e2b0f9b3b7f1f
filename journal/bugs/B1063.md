# B1063: A lying sealer can put three of a chosen member's shares in escrow

State: fixed

- **Found by:** a model, reading [the threat model](../../docs/threat-model.md).
- **How it showed:** A sealer that kept back three masks got a ballot with three escrow slots, and the audit saw nothing wrong. With its own share, it could read her answers once discrete logarithms can be computed.
- **Cause:** She went without a mask on her sealer's word alone, so that a late authority holds nobody up.
- **Fix:** She needs t authorities' word on each escrow slot: see [B1271](B1271.md), which has the cost. The first fix asked only for a second authority's, and only for t − 1 slots.
- **Test:** `WithheldMasksTest`.
