# Who has been sent a code

## The problem

A model used the organiser's pages as a new user would. It deleted the codes before any had gone out, and reminded members who had none ([B2040](bugs/B2040.md), [B2041](bugs/B2041.md)).
The two guards each guessed: one from a ticked box, the other from whether any mail or letter existed. Nothing knew about one member.

## Options

| option | why not, or why |
|---|---|
| Work it out from `codes.csv` and the messages' keys | It needs no new format. But a key is a hash of the code, so the knowledge goes when the file is deleted. Each page would also parse every code. Not built. |
| A line in the register's journal for each mail | It would survive a lost disk. But 4.2 million lines would go to every authority, and `mail send` may run on a machine with no register. Not built. |
| A second file beside the log of mails | A kill between the two writes would leave them apart. |
| **The roll index and a hash of the address, in the line that says `SENT`** | Chosen. One write, and it needs neither the codes nor the board. |

Letters have a log of their own, since a mailing locks its log for days. `CodeDeliveries` joins the two logs, the register and the board, and stores nothing.

Three choices follow from asking what the member has in her hands:

- A mail counts only at her present address. A corrected address is usually one that was wrong.
- A letter counts when its file is opened. If making it counted, "make letters, delete the codes" would lose them as before.
- A mail whose answer was lost does not count. The organiser can print a letter for her.

A log that has seen no mailing of the whole file proves nothing, since another program may have sent the codes. So `mail remind` then leaves nobody out. The desk is stricter while it holds the file of codes.

Page 5 reads the log again after it has changed. For a made-up log of 4.2 million sent codes that took 34 s on crowded cores, through the mailer's own reader. A reader of the facts alone takes 3.2 s of CPU.

The desk's log first seemed the place for the next reminder's number. But a press that fails for another cause would then hide a round that had ended, and the commands do not write there. So the log of mails notes each round.

`DeskModelTest` takes 30 random steps for each seed. On release 0.6.0 all 8 seeds fail, the first after three steps.
Its first version passed while every batch of letters failed, for want of the address's headings. It now asserts that step's ending too.

## One person, however she is typed

The index has `O'Dale` as `odale`, `o` and `dale`. It has `O´Dale` as `o` and `dale`, and `Saʿid` as one word with the mark in it ([B2044](bugs/B2044.md)).

| option | why not, or why |
|---|---|
| Add `´` to the marks that join a word | It mends one mark, and every register's index must be built again. |
| Index every closed-up run of words | The quickest search. But the index must be built again, which takes minutes at 4.2 million members, in every copy. It is the better design when the index next changes. |
| **Ask the index for each spelling** | Chosen. `Spellings` gives the query with each kind of apostrophe, with neighbouring words closed up, with a word cut in two, and with a mark put in. Each candidate is checked. |

The cost, for 300 searches of each kind on one thread of a busy machine. The register had 500,000 members from the generator of `scripts/measure-desk`, and no passphrase. The times are CPU times of `MemberSearch` alone, in ms, from one run.

| search | 0.6.0, p50 | p99 | now, p50 | p99 |
|---|---|---|---|---|
| A whole name | 0.2 | 0.7 | 8.2 | 95 |
| A surname | 0.2 | 1.3 | 0.5 | 70 |
| A street and a town | 0.3 | 0.6 | 3.2 | 6.0 |

Most of a whole name's median is the readings with a mark put in: without them it was 1.8 ms. A clerk does not notice this, but `roll add --list` pays about 7 ms for each newcomer's name and street. The tail was not measured at 4.2 million.

It still misses a name in which two marks that are not plain apostrophes are both left out, and other letters, as in `Müller` and `Mueller`. Her e-mail or postal address then raises the doubt, unless that has changed too.
