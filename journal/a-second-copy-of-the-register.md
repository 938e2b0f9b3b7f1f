# A second copy of the register

This was the design of 0.6.0. [A journal at the authorities](the-register-as-a-cache.md) has replaced it.

The desk confirmed corrections that lay on one disk until someone ran `roll backup` ([B928](bugs/B928.md)). A restored copy could not even help a member whose code had been replaced since.

| source | what it can give back |
|---|---|
| The board's log | An amendment names the code that it revokes, and the old copy knows whose that is. So it gives replacements, moves and revocations. It has nothing about a newcomer, an address or an id. |
| A second disk | Everything. |

Both are used.

| option for the second disk | why, or why not |
|---|---|
| Copy the file after each change | It is over 1 GB for 4.2 million members. |
| A file of journal lines beside the backup | Another format, and a restore would need both files. The backup would keep spares that were sent. |
| Encrypted lines on the board | It would publish personal data for ever, under one key, and corrections would need the board. |
| A setting that names a mirror | Those who follow the manual would have no mirror by default. |
| **Apply each line to the latest backup** | Chosen. The backup stays a whole register, by the code that writes the original. Only this one was built. |

At first a backup that was out of reach did not stop a change, since a registrar may take its disk away. That lost corrections, and let one code go to two members. It now does ([B1543](bugs/B1543.md)).
The backup is written first, inside the register's transaction. A check before the write would pass a full disk, and one after it could only say that the change was half made.

Following the board opened a leak that the old refusal had hidden. The lost copy may have replaced her code because her mailbox was stolen, and the old copy still has that address.
So a member whose change was followed is mailed no code until the registrar gives her address again.

A revoked code with no successor looks like a removal, but one answer of the board could show half of a replacement. So it is taken for one only if a second answer shows no further spare.
