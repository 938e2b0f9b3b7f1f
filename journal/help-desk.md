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

[Earlier figures](earlier-figures.md#the-help-desk-before-060) has the figures. The likely cost of a new code is the
turns, which do not overlap: each fetches the board's bitmaps and posts 32 amendments at a time. In 20 stack samples of `roll issue`, 12 were in SQLite's inserts, which now have a thread of their own. That gain was not measured.

## Search by street

Its p99 was 241 ms, against a target of 100. These are the CPU milliseconds for one search such as `92 Rovipe Road Zokaqui`, over 1,000 members of the benchmark's locked register of 4.2M, on one thread with no desk around it.

| tried | mean | p99 | by name, mean |
|---|---|---|---|
| As it was, in turn with the last row | 6.3, 7.8, 6.7 | 19, 23, 23 | 0.54, 0.51, 0.52 |
| Mapping the file into memory, one run | 6.0 | 20 | 0.41 |
| Merging the index's six segments into one, one run | 6.0 | 19 | 0.28 |
| Leaving out the terms that a twentieth of the first 1,000 members have | 1.4, 1.4, 1.3 | 3.1, 3.0, 2.9 | 0.56, 0.64, 0.59 |

So neither reads nor segments were the cost, but the walk along the list for `road`. Each candidate is checked against her row anyway, so that term need not be asked for.
In a sorted list the first members can mislead. That costs at most 300 rows, after which the search is made with every term, so the answer is the same.
The floor is one rare term, as for an e-mail address: 0.15 ms. The rest is probably the lists of the town and the house number. It was left, since the whole desk's p99 is now 34 ms.
That figure is of another day than the 241, and every search in it is quicker, so only this table shows the change's own gain.

## Names without spaces

Pairs of characters find any part of a Chinese, Japanese, Korean or Thai name for about two terms a character. Single characters alone would match a surname in anyone's street, and every substring grows with the square of an address.
A locked register gets none of them, for the reason of B653, so there such a name is found only by the list's own words, or whole.
