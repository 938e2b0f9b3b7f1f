# Amendments that only a head remembers

## The problem

A restore must extend every head that a node has saved. If an amendment under such a head was on no disk and in no list, the restore was refused for good, though no ballot was lost ([B1550](bugs/B1550.md)).

## The options

Only the chosen one was built.

| option | verdict |
|---|---|
| The registrar signs the lost entry again | It is done for a revocation. A replacement or an addition needs the spare and her row exactly as they were. |
| She tries candidates against the counters' leaf hashes | It finds the spare and the order, but not an address that was changed with the code. |
| The authorities agree to forget a head | The restored log is then a fork for every reader who saw that head. |
| Counters keep all amendments in their checkpoints | A checkpoint is saved only every 5 s, and each amendment's 16 bytes would grow at least fivefold. |
| **Counters keep the entries after the last ballot** | Chosen. A copy that lacks a ballot is refused anyway, so no earlier entry can help. It costs nothing while the log ends with a ballot. |

The restore fetches them, and not the mirror, so operators have no new step. They are taken only if they lead to a certified head, so a lying counter can add nothing.
They are kept beside the keys too, since the head of the last revocation is there.

[B1703](bugs/B1703.md) has what is left.
