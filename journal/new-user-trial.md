# A new user's trial

**This is a model's trial, and no person's.** A model that had written none of the code ran one election from a release
archive, by the README and `docs/`. It had also read the wanted commands' names and the author's notes on set-up and mail. It opened the source only after
the ballots were cast. It played every party on one machine, so nothing here shows how long real parties take to reach each other.

## The election

- 7 authorities and 10 replicas, set up over the network, with a certificate for `localhost` that only the trial's browser and commands trusted.
- A plain question, a merger with abstention and a two-thirds majority, and two directors out of three. Three spare codes.
- 1,000 members in a workbook with a title row, `Member No.` formatted with leading zeros, `Forename` and `Surname`, dates and a row of totals.
  The totals were refused by their line, and deleted.
- 1,000 codes mailed to a local SMTP server, in 7 s at `--rate 200`. A second run sent none.
- One ballot from a mailed link in Chromium at 360 × 740, and six at the terminal. Two codes replaced, one member added, three revoked.
- Two extensions, the second with all ten replicas stopped.
- With all 17 nodes stopped, the status page, `audit` and the second verifier gave the figures that the seven ballots should:
  5 to 2; 4 to 1 with 2 abstaining; and 5, 1 and 4 with 1 abstaining.

## Commands

The way from the member list to a published result, leaving out the trial's mistakes and repeats:

| who | commands | each | in all |
|---|---|---|---|
| Organiser | `election coordinate`, `site`, `mirror`, `result` | 4 | 4 |
| Registrar | `roll check`, `election join`, `roll issue`, `mail send --trial`, `mail send` | 5 | 5 |
| 17 operators | `election join`, `keys check`, `run` | 3 | 51 |
| | | | **60** |

**No file passed between parties.** The organiser gave out 18 invitations of one line each. The site is put on its host twice, the
second time with the record. The trial of 0.2.0 took 121 commands and 67 hand-overs.

Not in the 60: copying a key file, getting a certificate, hosting the site, and `authority erase`, which was not run and is 7 more. An extension is 4 commands,
an amendment 1, a reminder 2, and a vote at the terminal 1. An auditor needs 1, or 3 for the second verifier.

## What was wrong

Worst first. The tests are in `NewUserTest` unless another is named.

| found | what became of it |
|---|---|
| The second verifier called the **record invalid** when given a receipt that the page had saved, for the words above the proof. | It skips them, a byte-order mark and carriage returns. `version1.test.ts`. |
| After an extension, 998 reminders gave the **old deadline**. | Mail and letters ask the board, and warn if it does not answer. |
| After the close, 998 reminders said "There is still time to vote". | Refused. |
| `audit` on the voting site's address said "The record is NOT valid". | The address stands for the site's `record/`. Without one, the error names `--replicas` and gives no verdict. |
| With the nodes stopped, the documented `receipt check` failed, and so did `--record` with the same address. | Both read the site's copy. |
| The organiser could not proofread: `election summary` wanted cards, and the coordinator shows the questions only once all have joined. | `summary` needs no cards. |
| Correcting a signed election made the coordinator ask a question that the docs did not mention. With no terminal it said only "add --yes", and 18 parties waited for it. | The message shows the question, and the docs say so. The trial voted with its typo, and corrected it after the count: one command each, 19 in all. |
| `roll waiting` printed a byte-order mark, so Go read its first heading as `\ufeffmember_id`. | None when printed. `--out` saves a file with one, for spreadsheets. |
| Revoking a code twice said "Codes revoked: 1" twice. | It says that it was revoked already, and counts 0. |
| `roll add` after the close complained of no spares. | It names the close. |
| A British phone showed "January 5, 2027 at 9:18 AM". | Dates follow the device's region. `units.test.ts`. |
| The docs named `mail send --reminder`, which does not exist. They did not say where `waiting.csv` comes from, how to mail a replaced code, or that `vote` run again keeps the first answers. | Corrected. |

The first five are all where two features meet: receipts in words and the second verifier, mail and extensions, the site's mirror and the commands.

## Left as it is

- `codes.csv` keeps its byte-order mark, which spreadsheets need to show accents. Go's `encoding/csv` reads all 1,001 rows, with the mark in the first heading.
- The terminal says "the board" where the pages say "public record". Scripts may read those lines.
- With the board down, `election extend` took 10 to 14 s, and `roll revoke` was silent for the 25 s that it was given.
- In a zone that equals UTC, each time is still printed twice.
- A receipt that does not check makes the second verifier answer `"ok": false` for the whole run. The cause names the receipt's file.

## What held

An unknown member, no spares, a member who had voted, an earlier close, orders after the close and six kinds of wrong answer each got a plain error.
Of 17 awkward member lists, `roll check` refused nine by line, warned about two, and read six as they were.
