# B1063: A lying sealer can put three of a chosen member's shares in escrow

State: fixed

- **Found by:** a model, reading [the threat model](../../docs/threat-model.md).
- **How it showed:** A sealer that kept back three masks got a ballot with three escrow slots, and the audit saw nothing wrong. With its own share, it could read her answers once discrete logarithms can be computed.
- **Cause:** She went without a mask on her sealer's word alone, so that a late authority holds nobody up.
- **Fix:** For t − 1 escrow slots she needs a second authority's word on each. Another's note may name it. Otherwise she goes at once to a sealer whose note she has, and believes that one. See [B1271](B1271.md) for liars who work together.
- **Test:** `WithheldMasksTest`. The crowd's tests pass unchanged.
- **Cost:** One more handshake and open for a member, while three authorities are over the linger behind and no note names them. When three sites fail together, that is for about a second.
