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
| **Ask the index for each spelling** | Chosen, and [since changed](#a-choice-for-each-word). `Spellings` gave the query with each kind of apostrophe, with neighbouring words closed up, with a word cut in two, and with a mark put in. Each candidate is checked. |

The cost, for 300 searches of each kind on one thread of a busy machine. The register had 500,000 members from the generator of `scripts/measure-desk`, and no passphrase. The times are CPU times of `MemberSearch` alone, in ms, from one run.

| search | 0.6.0, p50 | p99 | then, p50 | p99 |
|---|---|---|---|---|
| A whole name | 0.2 | 0.7 | 8.2 | 95 |
| A surname | 0.2 | 1.3 | 0.5 | 70 |
| A street and a town | 0.3 | 0.6 | 3.2 | 6.0 |

Most of a whole name's median is the readings with a mark put in: without them it was 1.8 ms. A clerk does not notice this, but `roll add --list` pays about 7 ms for each newcomer's name and street. The tail was not measured at 4.2 million.

## A choice for each word

Those readings had one change in all. They missed `Mueller` for `Müller`, two marks left out, and `Vanderberg` for `van der Berg` ([B2052](bugs/B2052.md)).

| option | why not, or why |
|---|---|
| More readings | Their number is the product of the words' spellings. Not built. |
| Read the whole register for each newcomer | It misses no spelling, but the desk would wait for millions of rows. Not built. |
| Try other spellings only if nobody matches as typed | A name that is found would cost what it did in 0.6.0. But one `ODale` would hide an `O´Dale` from the clerk, which is a wrong answer to save 6 ms. Not built. |
| **One question: for each word, any of its spellings** | Chosen. `OtherSpellings` first drops those that nobody has. A search allows one change in each word, and two if that finds nobody. The guard on newcomers always allows two. |

We expected the one question to be far quicker. At first it was slower: 11.2 ms for a whole name, against 5.9. A cut leaves pieces of one or two letters, and the index walks the whole list of each. Leaving those pieces to the check of each candidate brought it to 4.0 ms in the next run.
In a profile of that run, about a third of the time asked for words with a mark in them, which nobody had. That cannot be skipped while the index does not say whether it has any.

The method is as above, after 100 searches to warm up. The first three rows give the range of three alternate runs, with queries that were not tuned to. The others are from one run. Other work shared the cores.

| search | before, p50 | p99 | now, p50 | p99 |
|---|---|---|---|---|
| A whole name | 7.8 to 8.7 | 76 to 84 | 6.1 to 6.5 | 26 to 30 |
| A surname | 0.5 to 0.6 | 58 to 70 | 0.4 to 0.6 | 58 to 61 |
| A street and a town | 2.6 to 4.0 | 5 to 6 | 5.8 to 6.8 | 10 to 12 |
| A name that nobody has | 6.7 | 64 | 13 | 79 |
| The guard, for a name | 8.3 | 73 | 32 | 1,123 |
| The guard, for a street | 2.5 | 16 | 20 | 59 |

So 0.6.0's speed was not won back, and the guard now costs about 50 ms for each newcomer. We did not profile its tail, nor measure 4.2 million members or a register with a passphrase.
A term in the index for each name's `Spellings.key` would make the guard one look-up, and end most of [B2053](bugs/B2053.md). That was [the next step](#an-index-of-names).

## An index of names

A title, a middle name or a slip still gave a second code, and so did a third change in one word ([B2053](bugs/B2053.md)).

| option | why not, or why |
|---|---|
| Allow a third cut, and ask for each pair of words and each slip | It needs no new format. But it only moves the edge, and each question walks the list of a common first name. Not built. |
| Put the names' terms into the index of words | Every row of that index would be written again, in a second copy of the file. Not built. |
| Index each name with each letter left out | A slip is then found in any script, with few questions. But a member has a dozen more terms, which in a locked register show which names are close. Not built. |
| **A second index, of each name's sorted letters** | Chosen. The migration only adds to the file, in the transaction that it already had. |

Sorted letters are the same however a name is cut, marked or ordered. A name has one term, and a few more if it has a title or a third word. A slip takes one letter out or puts one in, so the guard asks for about 250 terms in one question. Each candidate is then checked.

The register had names alone, drawn by their frequencies in the United States' census of 1990, and one in five had a middle name. It had no passphrase. The 1,000 newcomers were strangers from the same draw, so every doubt is a false one.
Times are of one thread's CPU on a busy machine, from one run, and 300 names were asked the earlier way.

| members | before, p50 and p99, ms | now | migration, s | strangers doubted before | now | of the rise, by a slip alone |
|---|---|---|---|---|---|---|
| 10,000 | 5.3 and 16 | 1.4 and 2.7 | 0.3 | 1.2% | 4.3% | 1.0 |
| 500,000 | 15 and 49 | 14 and 21 | 6.6 | 21% | 40% | 7.0 |
| 4,200,000 | 49 and 228 | 23 and 44 | 50 | 40% | 69% | 11 |

At 4.2 million the file grew by 21 bytes a member.

**On a very large roll a name is weak evidence, and this makes it weaker.** Two thirds of the rise is a middle name that one row has and another lacks, which is the very case to catch. We kept it, since a second code is a wrong result and a doubt is not.
So that a clerk can tell them apart, those with her id or address are named first, then her namesakes, and the command says "nearly the name" of the rest. Where only like names were found, the median was three.
Two ways to doubt less were not built. Passing over a slip between two common words would miss `Jon` for `John`. Passing over a name with many matches would miss most people who have a common one.

A clerk's search by name still asks for each spelling, so its 6 ms have not changed.

## Codes that are owed

If the mail server took the notice and not the code, someone had to send it again ([B2050](bugs/B2050.md)).

| option | why not, or why |
|---|---|
| Mail the code first, and revoke afterwards | It alone closes the gap. It needs a new state in the journal, and mails a dead code whenever the board refuses. Not built. |
| Keep the desk's queue of tries in its own file | A new format, a second owner of the fact, and lost with the disk. Not built. |
| Send every code that is held | That includes those of a command that was killed, which the registrar may mean for a letter. Not built. |
| **Send those whose last line is `returned`** | Chosen. The journal has that already, so any copy of the register knows them. |

A message that is offered and not taken costs two transactions, and the authorities' room is bounded. So the desk has one pace for all: it stops at the first such message, doubles its wait up to ten minutes, and begins with the next member. A spent quota then costs at most 288 transactions a day, however many wait.

A code that may have gone is not repeated, since it may be in a mailbox that she no longer has. Nor is one whose change a kill cut short. Her page names both.
