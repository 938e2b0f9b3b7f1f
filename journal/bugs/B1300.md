# B1300: A board that begins again, with no node that remembers, does not ask the registrar

State: fixed

- **Found by:** a model, as a reviewer.
- **How it showed:** Every node lost its whole machine, and the operators affirmed at a second `start-late` that the board had never taken an amendment. A revoked code voted before the registrar ran `roll repost`.
- **Cause:** Only `restore` asks for her list. It takes the loss or silence of every node that saw the revocation, with [what counters keep beside their keys](B976.md).
- **Fix:** `start-late` is gone. A board begins by itself only on [notes that a rebuilt machine lacks](../register-journal.md#a-missed-opening). Otherwise it needs `restore`, which waits for the register's journal. Snapshots of every node stay a limit, as [B7](B7.md).
- **Test:** `MissedOpeningTest.aRevocationOutlastsTheLossOfEveryMachine` and `notesFromABackupShowNothing`.

The sections below are from before the fix. The second missed that an authority can keep a note from the set-up.

## Snapshots: no rule can help while the registrar is away

Take two runs in which all nodes lose power, and the registrar is then away. In one, their disks are put back from before a revocation. In the other there was none, and no disk is touched.
The nodes have the same bytes and get the same messages, so they act alike. In the second, members must be able to vote, since a board is promised to resume by itself. So the code votes in the first.
Confirming a revocation only once authorities have saved it would change what the registrar is told, and not whether the code votes.

A model reviewed those two runs. They hold only while the registrar is away.

## A second late start: any fix refuses the documented first one too

Take a rightful late start, and one after every node's machine was rebuilt from its keys and the election folder. The nodes, and the operators' commands, have the same bytes in both.
The registrar has no address, so nothing can ask her even when she is there. So `start-late`, as the manual gives it, either works in both or is refused in both.

The one fix is therefore to demand a list from each registrar, as `restore` does. It was not built. It would break every operator's documented command, and hold each rightful late start for her with voting already open.
Operators would still need a way to go on without her, which would be the word that they give now. And a false word would still lose any ballots, of which she knows nothing.

This section was model-reviewed. The two runs hold, but they show that a fix has a cost, not that there is none: one is left to try. Nor is her list the only one, since `start-late` could demand any record that outlived the nodes, such as a mirror's.
