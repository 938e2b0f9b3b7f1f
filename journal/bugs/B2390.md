# B2390: An authority that lists a multiple of another's key is told that one's hidden seed

State: fixed

- **Found by:** a model, in [a review](../second-review-of-casting.md) of [hidden seeds](../cheaper-sealing.md#hidden-seeds). No release had it.
- **How it showed:** On paper. Authority `x` sees `D_j` at the set-up, and lists `D_x = a D_j`. Every sealer sends it `k D_x`, which it divides by `a`. It cannot wrap a note, so its own slot goes into escrow, where it reads its share.
  With her notes a coercer then has two shares for each such accomplice. So two of them catch her lie, whoever seals.
- **Cause:** The seed was the product itself, and nothing proves that an authority holds `d_j`. Before, only the holder of `d_j` could compute it.
- **Fix:** The seed is a hash of `j` and the product. The hidden parts change, so version 3's frozen sessions were made again. The old ones still gave their ballots just before that.
- **Not built:** A proof of `d_j` in the manifest, which would change the record.
- **Test:** `HiddenSeedsTest.theSealerTellsNoAuthorityTheProductOfItsListedKey` failed. It does not play the whole attack.
