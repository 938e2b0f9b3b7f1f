# A new user's trials

**These trials are model-run. No person took part.** Each time, a model that had written none of the code followed the manual and played every party on one machine.

## After 0.5.0: the desk, paper and presentation

A model followed the guides in Chromium and a terminal, on one machine, with three authorities and four replicas. Every total and decision agreed with one worked out from the ballots.

| election | what it had |
|---|---|
| 8 members, by `desk prepare` | A Windows-1252 list with a title, a row of totals and sections in mixed case; a lost code, a late member, a move, a corrected address. A clerk, an officer and a signed-out visitor were refused each page and form that was tried beyond their role. |
| 13 members, by commands | Regions, weights, Borda, an unopposed candidate, pictures, a random order, and the device check in two profiles at 360 px. One member voted both ways, two had replaced codes, and a second count had a pile of one, which was withheld. |
| 100,000 members, by `desk prepare` | 37 sections, three weights, 10,000 paper ballots in 111 piles, one online ballot, and a correction during the mailing. |
| The walk-through | As written, with `election new --like`: 7 min 44 s, of which it waits seven. |

| found | what became of it |
|---|---|
| A code could go to a corrected address. | [B741](bugs/B741.md) |
| The desk could make no preview or letters from a common list. | [B742](bugs/B742.md) |
| A paper ranking had to be inverted by whoever typed it. | [B730](bugs/B730.md) |
| Withheld questions showed online figures under "In total". | Their rows are marked. |
| A mailing's report names 20 members, and those with no e-mail address crowded out the failures. | Failures come first. |

Seconds on three cores of a busy machine, which the nodes shared. Each is one run, and a page's is good to a second.

| step | small | 100,000 members |
|---|---|---|
| Check the list: page; command | under 1 | 3.6; 3.2 |
| Set-up, from Yes to signed: page | 6 | 23 |
| Make the codes: page | 8 | 17 |
| 10,000 letters with ballot papers: page | | 16 |
| The same by command, in turn before and after B741's fix | | 19.8, 18.6, 19.4; 19.9, 18.4, 21.3 |
| `paper sort`; `paper sign` | 2.3 for an empty list; 2.9 | 4.8; 5.0 |
| Publish the result: page | under 1 | 1.3 |

Left as it is:

- The desk's messages are the commands', so they name options and commands to someone who has only a browser.
- A column of sections or weights beside a street is taken for a possible part of the address, so she must name the postal columns. The desk asks for them at each preview and each run of letters.
- Letters only for those whose mail was refused need the command.

## 0.4.0, from the Debian package

The model read the manual, the casting specification and the authors' notes on what they had changed. It opened the source only to mend what it had found.
The election ran on the package as `dpkg -x` unpacks it. Installed by `dpkg -i` under a root of its own, the package also held the demo with no Java on the path.
The trial did not try the systemd units or the Grafana dashboard.

### The election

- 3 authorities, 4 replicas, an officer and two registrars, all set up through the coordinator. The second registrar's list was in reverse order.
- English, French and Welsh. A merger with abstention and a two-thirds majority, and two directors out of three, with descriptions, links and a contact.
- 8 members with six languages between them, two of them with one name. A preview, 14 mails with `Reply-To` to a mock relay, and a letter. A second mock took an XOAUTH2 login.
- One authority behind the HAProxy recipe and one behind nginx's, with their addresses, paths and sizes changed. Prometheus scraped all seven private ports, with the shipped rules.
- Two ballots in Chromium, in French at 360 px and in Welsh at 320 px, and two at the terminal. The last was made with one authority and two replicas stopped, and got its receipt when the replicas came back.
- The help desk's searches, a code replaced by both registrars, an early close, and the result printed to A4 in two languages. The figures were those of the four ballots.

### What was wrong

| found | what became of it |
|---|---|
| The manual's `monitor --page` said that every page **differs** on a true site. The manual's `site` command has `--election-file`, and this one had not. | The example has the option, and without it the command says what will happen. `PageMonitorTest` |
| With the host down, the monitor said only `java.net.ConnectException`. | It says that it cannot connect. `PageMonitorTest` |
| A token that the relay refused gave only "OAUTH2 asked for more". | It adds that the token may have expired. `RelayTroubleTest` |
| `contact = ""` was told that it "must be text in quotes". | An empty text is called empty. `ElectionFileTest` |
| A close that was written and shown as 24:00 got a warning about 00:00. | The warning only names the last day. `ElectionFileTest` |
| In the printed result, 4 votes and 100.0% ran together. | The column is wider. |
| "1 members" and "1 letters". | Reworded. |
| The preview needs authorities and replicas in the file, and the terminal does not take `oui`. The manual said neither. It also still said that an overloaded node turns members away. | The manual is corrected. |

As in the trial before, the worst fault lay where two features meet.

### Left as it is

- The terminal's own words are English, and it shows no descriptions.
- The help desk finds Müller as `muller` but not as `mueller`, and the postcode LS1 1AA only with its space.
- Chromium has no Welsh month names, so a Welsh date reads 5/01/2027.

### What held

Twelve faulty election files each got a plain error. One of them had a `javascript:` link. Markup in a description stayed text in the page, the mail and the letter.
The page refused one code given twice, and two members' codes given together. It took the two links one after the other in one tab. The monitor caught Oui changed to Non in the French texts.
`/metrics` was gone from the public port. `QuorateDown` fired for the three stopped nodes, and the alerts for a stalled board and a silent authority were pending when the replicas were started again.

### Upgrading while voting is open

Two more elections were begun on 0.3.0, each with 3 authorities and 4 replicas. All nodes were stopped, and started on 0.4.0 with the same folders. In the first, `status` found them ready 6 s after the stop.

| tried | what happened |
|---|---|
| Each release's `vote` against the other's nodes | "Too few authorities answer", until it was stopped. The new one then cast the ballot once the nodes were upgraded. |
| An old page left open | It said that too few servers answer. After a reload she answered again, and got her receipt. |
| A ballot that the old page had saved while the board was down | The new page posted it, with no code. |
| Old codes, a receipt and the registrar's file | All worked. After a replaced code, an extension and a close, the audit counted the two ballots from before and the two from after. |
| `quorate site` into the old site's folder | Refused, since the folder is not empty. The changelog's steps now name a new one. |

## 0.3.0, from the archive

A model that had written none of the code ran one election from a release
archive, by the README and `docs/`. It had also read the wanted commands' names and the author's notes on set-up and mail. It opened the source only after
the ballots were cast. It played every party on one machine, so nothing here shows how long real parties take to reach each other.

### The election

- 7 authorities and 10 replicas, set up over the network, with a certificate for `localhost` that only the trial's browser and commands trusted.
- A plain question, a merger with abstention and a two-thirds majority, and two directors out of three. Three spare codes.
- 1,000 members in a workbook with a title row, `Member No.` formatted with leading zeros, `Forename` and `Surname`, dates and a row of totals.
  The totals were refused by their line, and deleted.
- 1,000 codes mailed to a local SMTP server, in 7 s at `--rate 200`. A second run sent none.
- One ballot from a mailed link in Chromium at 360 × 740, and six at the terminal. Two codes replaced, one member added, three revoked.
- Two extensions, the second with all ten replicas stopped.
- With all 17 nodes stopped, the status page, `audit` and the second verifier gave the figures that the seven ballots should:
  5 to 2; 4 to 1 with 2 abstaining; and 5, 1 and 4 with 1 abstaining.

### Commands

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

### What was wrong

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

### Left as it is

- `codes.csv` keeps its byte-order mark, which spreadsheets need to show accents. Go's `encoding/csv` reads all 1,001 rows, with the mark in the first heading.
- The terminal says "the board" where the pages say "public record". Scripts may read those lines.
- With the board down, `election extend` took 10 to 14 s, and `roll revoke` was silent for the 25 s that it was given.
- In a zone that equals UTC, each time is still printed twice.
- A receipt that does not check makes the second verifier answer `"ok": false` for the whole run. The cause names the receipt's file.

### What held

An unknown member, no spares, a member who had voted, an earlier close, orders after the close and six kinds of wrong answer each got a plain error.
Of 17 awkward member lists, `roll check` refused nine by line, warned about two, and read six as they were.
