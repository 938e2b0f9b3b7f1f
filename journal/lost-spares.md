# Spares that a lost file gave out

## The problem

A spare's code is fixed when the roll is made. If the board and the register both forget that it went out, it goes to a second member, and the first can vote with it ([B1429](bugs/B1429.md)).

## The options

Only the chosen two, and the first, were built.

| option | verdict |
|---|---|
| A file that has taken changes from the board takes spares from the top | Replaced. A file that is as old as the restored log does not know that it is old. |
| **No spare is promised until the backup has that line** | Chosen. It holds by construction for the latest backup. |
| **The board says that it was restored, and then gets spares of the upper half** | Chosen, for other copies. It needs no knowledge in the file. The place follows from the restore's round, so a second restore begins elsewhere. |
| A random spare each time | With 10 lost among 1,000, one of the next 100 codes would be a lost one two times in three. The upper half has none. |
| Keep half of the spares back until a restore | It holds for one restore, but halves the spares of every running election, and members who get none cannot vote. |
| The amendment carries a fresh key for the spare | It holds always. But authorities, replicas and verifiers all take a member's key from the signed roll, so it needs a new version of the election, and helps none that has begun. |

[B1540](bugs/B1540.md) has what is left.
