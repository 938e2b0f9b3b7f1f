# The register in SQLite, and the help desk's pages

**Problem.** A look-up read the whole register, which took 10 to 23 s at 4.2M members, and every clerk needed the file that can take any vote.
Addresses had two masters and later lists were guessed at, which had bred over 30 bugs.

## The register

| question | chosen | not chosen |
|---|---|---|
| The passphrase | Each row is encrypted, and the index holds keyed hashes. That shows which rows share a word. | An encrypting build of SQLite hides more, but is not the usual driver. |
| Amendments | The same journal lines, in a table, so signatures and recovery did not change. Each command still replays them all. | Tables of state would have meant rewriting the logic of B500. |
| Erasing a spare | `secure_delete`, and a rollback file that is overwritten after each turn | A write-ahead log keeps old pages while the desk runs. |
| Later lists | The first heading is `member_id`, and every other is the roll's | Check letters on each id would have broken every list that is typed. |

The benchmark checks each answer, and so found two wrong guesses:

- Starts of words at four lengths gave a file of 1.10 GB, but a search for a whole name could give up among names that began alike. With every start it was 1.32 GB.
- Tokens of 24 bits seemed enough, since each match is checked. But an address that shares its token with a common word has a great many candidates. With 40 bits it is 1.46 GB.

The first of those fixes let a locked register give names away ([B653](bugs/B653.md)), so that now has whole words only.

## The desk

It takes turns at the register as a command does, and one turn serves all clerks who are waiting. A form carries a keyed hash of the record that it showed, so
the second of two clerks is refused. A code is mailed outside the turn, and erased after that, so a kill leaves a sign on her page.

The register holds no sent code, so "Send my code again" must replace it. Asking only mails a link, or anyone could cancel a code. It is off by default, since it opens
a public port on the registrar's machine. The portal is off too, since its operator could take votes. What either saves in calls was not measured.

[Performance](../docs/performance.md#the-help-desk) has the figures. Nothing was profiled. The likely costs are FTS5's long lists for words such as `road`, and for a new code the
turns, which do not overlap: each fetches the board's bitmaps and posts 32 amendments at a time. In 20 stack samples of `roll issue`, 12 were in SQLite's inserts, which now have a thread of their own. That gain was not measured.
