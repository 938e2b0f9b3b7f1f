# What elections of versions 1 and 2 keep

Five bugs remain in elections that began on release 0.5.0 or earlier. Their signed manifests fix the ballot and the tables, and their records must pass the verifiers of that time.
So only what nodes and clients *do* can change. These are a model's arguments for why the bugs stay, for 4 of 7 authorities.
They were model-reviewed. B69's holds, those of B133, B99 and B15 need the condition in A, and B1109's overlooked a design that would work.

Each uses two facts of [the format](../docs/spec/versions-1-and-2.md):

- **A.** A fresh slot needs its authority's signature on that session. So while an authority is down, each valid ballot has a standby slot for it, or a clear one, which is worse.
  That holds unless it has signed beforehand, or shared out its key for any four to sign with. Neither was built, and neither helps if it has been down since before the upgrade.
- **B.** A standby mask is fixed by the table in the manifest and by the ballot's public fields. Her code gives the table's pads.

Members must be able to cast, and the count must finish, while three authorities are down.

## B133: her code reads her standby shares

Let one authority be down. She must be able to cast, so by A her ballot has a standby slot. By B her code gives its mask, and the masked share is public.
The only behaviour that avoids this is to refuse all ballots while any authority is down.

## B99: the codes and the tally read a few ballots

Let authorities 1 to 4 be up for one ballot, and then 4 crash for good as 5 to 7 start. Four are up throughout, so every ballot is taken and four openings are published.
They fix the polynomial of the summed shares, and so authority 4's share of the total. By A and B the codes give its share of every other ballot. The difference is its share of the first, whose other three standby shares they give too.
No node had a choice in this run, other than to break a promise.

## B15: a slow authority goes on standby

Take a run in which an authority has crashed. Some time `T` later a ballot is cast without it. Take the same run with its messages only delayed by more than `T`. Nobody can tell the two apart, so by A that ballot has a standby slot for an authority that has not failed.
Only `T` can be chosen. [B15](bugs/B15.md) has the measurements for 2.5, 5 and 7 s, and for a gate that waits for any authority that still answers, which let three liars hold the service below the planned peak.

## B1109: a fourth ballot leaks, or in version 1 a second

By B, one member's standby masks for an authority lie on a curve of degree 2, or 0 in version 1. Any four points on it, or two, satisfy a public linear relation. So her ballots show that relation among their standby shares.

Let three authorities be down. She casts, a dishonest carrier keeps the ballot, and her device is lost before it tries another. Her next device has only her code.
It may learn that a ballot was sealed, but nothing tells it whether that ballot left the first device, short of a record made beforehand. A device can also be lost between making such a record and posting.
So either it casts anew, which can be repeated until the leak, or a member whose device died loses her vote with no ballot anywhere.
Lodging the plain ballot with a quorum first does not help, since the first node to get it may be the dishonest one.
Lodging it encrypted under her code would: the nodes agree on one for her, and each of her devices posts only that. It needs an agreed store beside the log. These designs were worked through by a model, and none was built:

| design | how it ends |
|---|---|
| No store: she derives her standby shares from her code, so that every ballot repeats them | The difference of two ballots is then known to be zero at three points. A fourth share still gives her changes |
| Each replica keeps the first that it is sent, and she posts one that a quorum keeps | Two devices that each reach five replicas before they are lost leave her with no vote |
| She lodges in rounds, as in Paxos, and adopts what an earlier round may have agreed | That mends the split. But one of the seven that hold her ballot loses its disk and recovers, and then three more in turn. Her next device finds a quorum with none, and makes another |
| The sequencers order lodged ballots as they do entries, and keep them out of the log | We found no fault in it. It changes what batches, snapshots and `restore` hold. A saved ballot could be replaced by another device's, in the page and at the terminal |

So a fix is possible, and it is the last row.

What a client can avoid is posting while the board already shows her ballot. Version 1's clients did so, and version 2's [now do too](bugs/B1109.md).

## B69: with a threshold of half or less, the others close over an extension

With 2 of 4, let authorities 1 and 2 sign a later time while they reach no node, and stay away. To 3, 4 and the board, that is the run in which they crashed before signing, where the election must close.
[B69](bugs/B69.md) has the rule that was built against it, and taken out because such an election then never closed.
