# Amendments that a restore would lose

The registrar's lists are gone after 0.6.0: [the register's journal](register-journal.md) took their place.

## The problem

A board that is restored from a copy may lack the last amendments. Release 0.5.0 let it take ballots at once, and had the help desk repair the roll meanwhile.
A revoked code then raced the repair. Each rule for who had won that race left another case: [B358](bugs/B358.md), [B410](bugs/B410.md) to [B412](bugs/B412.md), [B416](bugs/B416.md), [B417](bugs/B417.md), [B500](bugs/B500.md) and [B501](bugs/B501.md).

## The options

Only the last was built. The others were weighed on paper.

| option | why not |
|---|---|
| More rules at the help desk | No rule helps once the restored log holds an addition and lacks its revocation. Both codes are live before any command runs. |
| A restored board takes amendments and no ballots, until the registrar posts that she is done | It needs a new entry or a new state in every replica, and released elections' logs have no such entry. |
| The registrar writes the missing entries into the copy's `tail` | She would read the whole log, and the operators could not tell a copy that she has seen from one that she has not. |
| **`restore` takes her signed list, and appends what is missing** | Chosen. The replicas and the record do not change, and there is no race, since the board is not running. |

## Each way to lose one

| way | what stops it |
|---|---|
| The operators forget the registrar | `restore` refuses without a list from each registrar, or `--registrar-file-lost`. |
| The list was written before the last change | `export` refuses while the board answers, and the list names the copy's head. It also names the replicas' marks, which must not have changed: [B968](bugs/B968.md). |
| The list is from a backup of her file | `restore` refuses if the log, or the other registrar's list, has a logged amendment that it lacks. So it does if any node remembers a longer log. Left: a backup that is no older than the copy, when none does. [No design can tell](bugs/B766.md). |
| Someone cuts the list | She signs it whole. |
| The board logged a change and died before it answered | The list has pending changes too. They are appended if every registrar has signed them, and [the board would take them](bugs/B969.md). |
| Of two registrars, only one has seen it logged | The other has it as pending, so both signatures are there. |
| The appended entries hide that a worker has committed more | A worker gives only a size. That is held against the copy without them, or against its sequencer's root. |
| A second restore brings back an addition that was in doubt | `restore` and the help desk share one judgement, `LostAmendments`. |
| No restore runs: snapshots, or a second start on an empty log | Nothing stops it. Every command reports it, and `roll repost` repairs what has not been overtaken. |

In the cases that are left, a change of id by `replace --new-id` still gives no second vote: its one amendment is lost whole.

## What the help desk keeps

`LostAmendments` links lost amendments into chains, each of which revokes what the one before activated. So it never compares ids, names or addresses.
Chains do not depend on each other, which lets `repost` send all revocations before any addition. One rule is left of the old ones: once a revoked code has voted, every addition needs the registrar's word.

Deleted: the repeat that any command made in place of its own change, requests with several lines for one member, and the wait of 10 s for states that might be behind.
That wait rested on a wrong guess. A replica gives `/credentials` only once a quorum has shown it to be current.

A change of id could have been made in the register alone, with no amendment. But an old copy of the register would then not know that it was old, and would add her again.
