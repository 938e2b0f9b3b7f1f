# Turns at the register

A command locked the register from its start to its end. So a pager, or a board that was down, stopped every correction and backup ([B920](bugs/B920.md)).
Files were locked in five ways, and one of them lost its lock ([B919](bugs/B919.md)).

| option | why, or why not |
|---|---|
| Only give the wait a limit | Corrections would fail whenever the board is slow. |
| No lock at all during a post | Two commands for one member would resume the same pending change, and could both hand out its code. Not built. |
| **Two locks** | Chosen. One guards the file, and is given up for each wait and for output. The other lets one change of codes run at a time. Whoever waits for that one needs the board too. |

Giving up the file has three consequences, and `SharedRegisterTest` has each:

- A reader may record a change as logged before its poster does. So a fate is recorded only for a change that is still pending.
- A correction may come during the post. The code goes to her row as it is afterwards.
- The board's answer may be older than the journal. Changes that were logged during the wait are added to it, or they would seem lost.

`LockFile` blocks in a thread of its own, and does not poll: a busy desk leaves almost no gap between its turns.
