# Leads on preparing an election, and on the desk

Models, as testers, left these leads after release 0.6.0. Each was seen once, or only read. "Read" below means that nobody ran it again.

| lead | how it ended |
|---|---|
| An unquoted `1,200` is the weight 1 | Bugs: [B1360](bugs/B1360.md) and [B1600](bugs/B1600.md). |
| `#N/A` and `NULL` become sections | Fixed. `CensusTest.aMissingValueIsNoSection` covers it. |
| `majority = "66.67%"` or `"50%"` is taken with no warning, and `66,7%` is refused | Read. Each means what the manual says, and the summary that the parties confirm spells it out, as "at least 6667/10000". The refusal shows the forms. |
| Letters are refused if the sections' or the weights' column is beside a partial address | Read. A column such as `Region` can be part of the address too. The message names it, and `--address` settles it. |
| One clerk's unsaved form goes to the next | A bug: [B1601](bugs/B1601.md). |
| The desk's smaller faults: stale pages, bare errors, and advice for a shell | Bugs: [B1128](bugs/B1128.md) and [B1424](bugs/B1424.md). Looking for more of that kind found [B1608](bugs/B1608.md). |
| Any refusal of the warning to her old address counts as a dead mailbox | A bug: [B1606](bugs/B1606.md). |
| A claim `14` for the id `0014` is not on the roll | Read. It is meant: a guess could give her another member's ballot. |
| A token answer with no ID token gives a 500 | A bug: [B1741](bugs/B1741.md). |
| A provider changes its only key with no `kid`, or sends an empty `refresh_token` | Not changed. The library refuses the sign-in, and no code is changed. |
| A provider that is down keeps `desk serve` from starting. Entra's `?appid=` cannot be given | Read. The message names the provider, and the desk starts without `--portal`. Nothing is lost. |

Each kind of list was also saved again as people and spreadsheets do. None was misread.

| file | variants | read alike | refused |
|---|---|---|---|
| A member list with sections and weights | 58 | 45 | 13 |
| The envelopes | 11 | 10 | 1 |
| The count sheet, a few kinds only | 3 | 2 | 1 |
| Cancelled letters, a few kinds only | 4 | 3 | 1 |
