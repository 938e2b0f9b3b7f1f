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

## A code that may have left

0.3.0 wrote the file of new codes and then erased them. After a kill between the two, the next `replace` could not tell "never handed out" from "handed out", and
printed the same code. For a stolen code that revoked nothing.

| option | verdict |
|---|---|
| Erase before handing out | A crash loses a live code, and a list of 1,000 loses 1,000 spares |
| Always make another code after a crash | The same cost for a crash anywhere, and registrar 1 of two gets her code only in a second run |
| Journal "handing" just before the codes leave | Chosen. Only a crash in that last step costs a spare, and not even then if the file is in place |

`add` still gives the same code, since it has nothing to revoke. The file is recognised by the roll indexes of its codes, because a crash may have erased some secrets already.

## The whole row

The register kept only id, name, e-mail address and language, so a replacement letter had no address. Asking for the list again at each `replace` would need a second private file
at the help desk, and late members are in no list. So the register keeps every column. That also lets `lookup` search by address, and `add` notice a known name
and address. A file of codes can be given as `--list`, so its `code` and `link` are dropped first: otherwise the register would hold live codes.

## A passphrase

Encrypting the file whole would rewrite it for each change. Each line is encrypted by itself instead, with a random nonce. Lines keep their length, so a spare is still
overwritten in place, and the checksum outside still tells damage from a wrong passphrase. This hides the content. It does not stop someone who can write the file from dropping
its last lines, which is the same as restoring an old copy.

## Codes in unfinished files

Files were written under a hidden name and renamed. Ctrl-C skips Java's `finally`, so the hidden file stayed, with live codes.

| option | verdict |
|---|---|
| A shutdown hook alone | Nothing runs on a kill or a power cut |
| Sweep the folder on the next run | There may be no next run in that folder, and it needs locks to spare other commands' files |
| Linux's `O_TMPFILE` | Needs native calls, and a second way for other systems |
| Write to a file that is deleted at once, and copy it at the end | Chosen, as `SecretDraft`. The copy has a visible name, a hook deletes it, and so does the next run |

It costs one more copy of the file, and room for both. Nodes keep the old way, since they write while they shut down and sweep their own folders.

## Who has voted

Reading the log for `roll waiting` is 9 GB at 4.2M ballots. Replicas serve three bitmaps instead, 1.6 MB together, and the command believes a bit that f + 1 of a quorum
set. That is no proof, but a reminder needs none, and every change is still settled by the log's order.

## A move between sections

The log first refused an amendment whose two codes were of different bands, so a move took two, and the second could fail ([B740](bugs/B740.md)).

| option | verdict |
|---|---|
| One command that reserves the spare, and posts both | A close or a restore between the two still leaves her no code, or two |
| One amendment, with no cap | A registrar could empty a small section into a large one's spares |
| One amendment, which counts against the cap of the section that she leaves | Chosen. It allows nothing that a revocation and an addition did not, except that it leaves the whole election's cap alone, as any replacement does |

The tests that held the nodes, the audit and the second verifier to the old rule now hold them to this one.

## Two registrars

Each registrar's half is an ordinary code, and the member's key is the sum of the two keys. So the mail, the check letters and the register did not change.

- **The order of the roll** must be the same for both and secret from everyone else. Having one registrar send the other her map would need a private channel. They seed the
  shuffle with the Diffie-Hellman value of their two signing keys instead, and apply it to the sorted ids.
- **The commitment is a SHA-256 of the half**, not its Merkle root. Nobody needs a path into a half.
- **Each notes the other's commitment beside her own secret** before she shows her half. The election folder is copied between parties, so a commitment kept only there could be swapped.
- **`roll issue` checks the finished roll** by taking her own half out of it and hashing the rest. Authorities do not check the halves: a roll that one registrar made alone gets signed, and then gets no codes from the other.
- **Only registrar 1 proposes amendments.** If both could, they could pick different spares for one member.
