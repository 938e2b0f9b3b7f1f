# What she is told

## The problem

A member's device can hear of her ballot from the board, from the site's copy of the record, and from a receipt that it saved. It can also hear refusals, of which some are
proven and some are not. In 0.5.0 the terminal ranked these by racing futures along four paths, and the page by promises along four others. [B284](bugs/B284.md) mended one path, and
[B352](bugs/B352.md) three more. The traces do not cover this code, and the two had drifted apart ([B556](bugs/B556.md)).

## Options

| option | verdict |
|---|---|
| Mend each path | That is what B284 and B352 did. |
| Move the ranking into the traced member | Not tried. The member has no storage and no copy, and every trace would change. |
| A pure function of the evidence, and one table of cases | Chosen. Evidence only grows, so the order in which it comes cannot change what she is told. |

The function is `Told.of` in Java and `tell` in the page. `testdata/told/cases.txt` is written out, and not generated from either, so that it can be read as the rule.

"A proof beats f + 1 claims" needed two refinements:

- **A saved receipt proves what the log once held.** A restored board may lack the ballot. So "no ballot" from f + 1 replicas does outweigh it, if one shows a head of this election. She then votes again, which is safe,
  since the log takes one ballot. After the close or a revocation the ballot is *lost*.
- **Claims differ.** "Closed" comes with this election's close entry. "Invalid" and "not running" could come from the next election's replicas, so they wait for one search of the copy.

Counting f + 1 replicas or t authorities stays in the member, which the traces cover. The function never sees one node's word.

The two programs still gather differently. The page treats a saved receipt that this tab did not earn as another's, since the next person may be at the screen. It does not ask whether the board is running, and its form shows that she is late.
A receipt's check and a result's are about files and not about her, so they stay outside the function ([B510](bugs/B510.md), [B511](bugs/B511.md)).

## Tabs

| way to tell them | verdict |
|---|---|
| Poll IndexedDB | Not tried. It fails where storage is refused, and cannot say that she has left. |
| `storage` events | Not tried. They need a write to disk for each message. |
| `BroadcastChannel` | Chosen. The message has the finished ballot, which is public, so it works with no storage. A tab that is shown again reads storage too. |

The messages only inform. The transaction that keeps the first ballot still decides which one is posted, and a test mutes the channel to show it.

Leave in one tab hides her answers in another, and does not drop them: she may only be closing a spare tab. Her code brings them back.
