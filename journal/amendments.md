# Amending the roll

**Problem.** Once 0.2.0's codes were out, a lost code or a missing member could not be helped.

## Where the registrar's key goes

The definition is fixed before the registrar does anything, since credentials derive from its hash.

| option | why not, or why |
|---|---|
| A registrar's card in the election file | One more party to make keys first, and 0.2.0's files would not get spares by default. |
| A field of the manifest | A second layout of the manifest, in three parsers. |
| **The roll's last entry** | Chosen. The authorities sign the roll's root already, and the rule never lets that index vote. |

## The registrar's file

Rewriting the file for each lost code would copy 4.2M members. It has fixed-width spares, which are overwritten in place, then the members, then a journal,
with a checksum on each line. A change is journalled with its spare before it is signed, and the signature is repeatable, so a second run
posts the same bytes and gets the same receipt.

That has a trap: "activate spare 7" has the same bytes whoever it is for. From a restored old file, `roll add` would have got a receipt and printed a code that
someone else holds. So each command first asks the board which spares are active.

## Who has voted

Reading the log for `roll waiting` is 9 GB at 4.2M ballots. Replicas serve three bitmaps instead, 1.6 MB together, and the command believes a bit that f + 1 of a quorum
set. That is no proof, but a reminder needs none, and every change is still settled by the log's order.

## Two registrars

Each registrar's half is an ordinary code, and the member's key is the sum of the two keys. So the mail, the check letters and the register did not change.

- **The order of the roll** must be the same for both and secret from everyone else. Having one registrar send the other her map would need a private channel. They seed the
  shuffle with the Diffie-Hellman value of their two signing keys instead, and apply it to the sorted ids.
- **The commitment is a SHA-256 of the half**, not its Merkle root. Nobody needs a path into a half.
- **Each notes the other's commitment beside her own secret** before she shows her half. The election folder is copied between parties, so a commitment kept only there could be swapped.
- **`roll issue` checks the finished roll** by taking her own half out of it and hashing the rest. Authorities do not check the halves: a roll that one registrar made alone gets signed, and then gets no codes from the other.
- **Only registrar 1 proposes amendments.** If both could, they could pick different spares for one member.
