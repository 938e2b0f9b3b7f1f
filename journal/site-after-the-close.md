# A site that outlives its nodes

0.2.0's status page showed a result only while t authorities answered, so it withdrew the result when
operators went home. Its receipt page asked one replica for a leaf hash and tried the receipt's path on it.
When that failed it could not tell a lying replica from a changed receipt, and said "try again later".

## Where the result comes from

The log holds the openings and not the result. Getting from one to the other takes the sum of every ballot's
shares: for Kestrel, about 9 GB to download.

| option | verdict |
|---|---|
| Count in the browser | Fine for a club, impossible for Kestrel, and a third implementation of the tally. |
| Have authorities log a signed result | The best evidence, but a new kind of entry, which elections of version 1 could not have. |
| Read the organiser's `result.json` | A second format to parse, and a second command to remember. |
| `quorate mirror` audits its copy once it holds t openings, and writes what a counter serves | Chosen. One command, one parser. |

The file is the host's word, but the host already serves the script. The page checks what it can: the copy's
head is certified, it has closed with t openings, and the root at the close is the one that the file names. It
says that it has not recounted. The cost is one audit in the mirror's last run. A device also keeps any result
that it has shown. With no mirror and too few authorities, a new device says that it cannot tell, and no longer
that the result is not out.

## The deadline

An extension was known only from live replicas, so with the nodes off a valid ballot stood below a deadline that it had missed. A
device now keeps the latest deadline that it has seen proven. A new device takes it from the close entry, or after an officer's close from the result.
The extension's own entry could be anywhere in the log, so the page does not search the copy for it. Where it has no word and the
deadline has passed, it says "unless it was extended".

## Receipts

The page now reads tiles, which replicas and mirrors both serve. One function rebuilds the head's root from the
largest stored hashes that leave a range whole, which proves that range. That gives the entry at her position and
the root at any earlier size. So a failure is either the source's, and the next is tried, or proven against the
receipt. A conflict between her head and the source's is a proof too, where it used to be the word of f + 1
replicas. The cost is one entry bundle, about 600 KB for Kestrel, fetched so that the page refuses a receipt for
an entry that is no ballot, as the command does.

The first reader of pasted receipts looked for signatures anywhere and skipped what it did not recognise, so it
could accept a text that the command refused. It now follows the command's grammar, and a seeded test compares the
two on 3,000 damaged texts. That test's first run showed that both missed a quoted receipt whose lines had been joined.

A saved receipt must be readable on a phone, and `tlog-proof` has no room for words. The file is now words and
then the proof. Tools that want the bare format must cut off the lines before its header.
