# B1300: A board that begins again, with no node that remembers, does not ask the registrar

State: open

- **Found by:** a model, as a reviewer.
- **How it showed:** Every node lost its whole machine, and the operators affirmed at a second `start-late` that the board had never taken an amendment. A revoked code voted before the registrar ran `roll repost`.
- **Cause:** Only `restore` asks for her list. It takes the loss or silence of every node that saw the revocation, with [what counters keep beside their keys](B976.md).
- **Test:** `LostChangesTest.aRevocationOutlastsASecondLateStartOnNewMachines`, which is expected to fail.

## Snapshots: no rule can help while the registrar is away

Take two runs in which all nodes lose power, and the registrar is then away. In one, their disks are put back from before a revocation. In the other there was none, and no disk is touched.
The nodes have the same bytes and get the same messages, so they act alike. In the second, members must be able to vote, since a board is promised to resume by itself. So the code votes in the first.
Confirming a revocation only once authorities have saved it would change what the registrar is told, and not whether the code votes.

## A second late start: not built

`start-late` could demand a list from each registrar, as `restore` does. Every rightful late start would then wait for her, with voting already open, and the documented command would be refused.
Operators would also need a way to go on without her, which would be the same word that they give now.

This page was model-reviewed. The two runs hold, but only while the registrar is away. The reason against asking her at a late start is one of cost, so that half has a fix left to try.
