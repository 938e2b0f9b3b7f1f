# Paper ballots and the device check: what the format needs

Neither is built. The question was whether version 3 can be frozen without them. It can: neither changes a ballot, an opening or the log's rule.
Each adds a term to the definition, which only the elections that use it have. An older verifier refuses a term that it does not know, which is right here.

## Paper beside online

The design said that it needs no change. It needs a term, for which `0x22` is kept: the key that signs the paper counts.

- Without it the page and the audit would announce decisions from the online ballots alone, and nobody would have signed for paper being added.
- It must not be the officer's key, which can also close the election early.
- The signed counts are a file beside the record, under a new label. It names the close's head, the accepted indexes, and counts for each paper and group. An index gives its weight.
- An envelope is set aside if its index has a ballot or is revoked at the close. That needs no amendment, so it does not touch the cap on revocations.
- Still to be settled when it is built: paper counts are published apart from the online ones, so they need merging of their own, by the same rule over the accepted indexes.

## Check this device

- A term, for which `0x23` is kept, with no bytes. Sealers refuse a test without it. The review's second hole, a coercer as the second device, is then the election's signed choice.
- A request with step 5 and its reply. Those are messages, and are not stored, so they can come with any release.
- `Mark` is computed from the first `t` fresh slots and the veil. Every ballot has both today, since at most `n - t` slots are in escrow. **A cheaper ballot must keep each fresh slot's `C_j`, and the sealer's knowledge of each `sigma_j` at the commit.**
- The review's first hole is closed outside the format: the checker takes her index from her letter, and the id from its own host.
