# The tree, heads and receipts

Every voter waits for a receipt, so a worker must format 9,000 a second and a load generator must
check as many. A worker also needs a path for any ballot at any time, in a log of up to 42M entries,
without heap in proportion.

Figures are from a throwaway loop on one core of a shared AMD EPYC with a 64 MiB heap, best of four
warm runs (the append figure is from one).

## Which hashes to keep

| kept | disk for 42M leaves | inclusion path at a random past size |
|---|---|---|
| every complete subtree (chosen) | 2.7 GB | 3.2 µs |
| every eighth level, as in the tiles | 1.3 GB | 149 µs |

The second row is the same `Tree` interface, rehashing the levels between. At 9,000 receipts a second
it would cost 1.3 cores to save 32 bytes a ballot, beside the ballot's own 2,200. Readers do work
that way (`TiledTree`), because they need a proof per head and not per ballot.

Appending took 272 ns a leaf and a past root 2.0 µs. The file is scratch, rebuilt from the stored log
at start, so it needs no sync, checksum or recovery. Each chunk is written with zeros before it is
mapped: on a full disk a sparse mapping fails at some later store, where a write fails at once.

## What to cache when checking receipts

A receipt from ten replicas at 4.2M entries is 2,084 bytes, with eight Ed25519 signatures.

| step | time |
|---|---|
| path and text for one receipt | 2.7 µs |
| check it under a head never seen | 445 µs |
| check it under a head whose signatures are cached | 10 µs |

Uncached, 9,000 receipts a second would take four cores. Three cache keys were considered, and one built:

- **The head (size and root).** Unsafe. A lying replica could put a known head above worthless
  signatures, and the voter would keep a receipt that nobody else accepts.
- **The note's bytes.** Safe, but each replica assembles its note from the first quorum that it
  hears, so one head can be ten notes and 80 verifications.
- **One signature with its key and head** (chosen). The same head costs at most 20.

## Whom evidence names

We first held that a lone replica's head in conflict with a certified one is evidence
against that replica, and also that no honest replica is ever named. Both cannot hold. When more than
`f` replicas lie, an honest one sits on one side of a real fork. Anyone can delete the other
signatures from that side's head, which leaves the honest replica's lone head in conflict with a
certified one.

So a file names only replicas that signed both heads, which needs no assumption. For a lone head it
states the alternative: the signer is faulty, or more than `f` others are. To get the stronger verdict
more often, the tracker keeps the latest certified head that each replica signed, and holds a lone
head against that one. The first version missed the case where the lone head's size lies between that
head's and the latest, since it fetched a stranger's tiles only for heads above the latest. A test caught it.

Evidence carries the manifest and not the policy. A policy is just keys, and anyone can invent keys
under a real origin; the origin is the manifest's hash, so the manifest cannot be swapped.

## Cross-check

The output was checked once against Go's `golang.org/x/mod/sumdb` (Debian's
`golang-golang-x-mod-dev` 0.7.0-1), outside the test run, on a log of 70,123 entries:

- `note.NewVerifier` took all ten log keys from the policy file, and `note.Open` verified the checkpoint;
- `tlog.TileHashReader` read the hash tiles, with Go's `tile/8/` prefix mapped to `tile/`;
- 5,000 random roots, inclusion paths and consistency proofs all agreed or verified.

That package knows no cosignatures, receipts or entry bundles. The tests check a cosignature with the
JDK's Ed25519, over a message spelled out from the C2SP text.
