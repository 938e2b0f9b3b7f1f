# The authorities keep the register's journal

This page is about the authorities' side, the restore and the missed opening. [The register as a cache](the-register-as-a-cache.md) is about the registrar's side, and [the specification](../docs/spec/journal.md) has the rules.

## The problem

Up to 0.6.0 a change to the roll lived in the register, in its backup and on the board. Each could go back alone, none was the master, and so each pair had a repair of its own.
63 of the 629 bug pages named that machinery. A stress test of 0.6.0, on the real programs, then showed:

| fault | result |
|---|---|
| The board and her newest file are lost ([B1540](bugs/B1540.md)) | One member cast two ballots, and another none. |
| The board is lost during `roll replace --list`, and she has her newest file ([B1703](bugs/B1703.md)) | In 2 of 4 runs the restore was refused for good. A node had a head 6 to 32 entries past what any counter kept. She posted 32 at once, so nobody knew their order. |
| Every machine is rebuilt, and started late again ([B1300](bugs/B1300.md)) | A revoked code voted. |
| Two more courses of `roll export` from an old copy | Revoked codes voted. Both lay in the fix of [B1791](bugs/B1791.md), the release's last commit. |

Fixes were breeding faults, so the design had to go.

## Where to keep the master copy

| option | why not, or why |
|---|---|
| Sealed lines in the public log | The log's format is frozen, it is public for good, and it is lost with the board. |
| At the replicas | Their quorums withstand liars better. But it is lost with the board, which is the case to solve. |
| The whole register at the authorities | 1.4 GB of members and every spare, at seven organisations. |
| Spares derived from a seed | Every sent code would follow from her file. And the fault was in choosing the index. |
| Numbered amendments, which the log takes only in order | It fixes the order for good, but needs a new version of the election. |
| **A chain of changes at the counters** | Chosen. They outlive the board, and a ballot needs four of them anyway. |

The cost: a correction needs four counters, where it needed a second disk. Four of seven is a majority, and not a Byzantine quorum, so one liar can hide the last transaction if three honest authorities missed it and the others are silent.

## What changed while it was built

The design was Raft's log with the registrar as leader. These points were added or corrected.

| point | how it was found |
|---|---|
| **An emptied store is refilled only after the witnesses have stored the term's first transaction.** The first code sent to all at once. A paused writer could then make a quorum with a store that had forgotten a later term. | While writing the model. Spin shows it in 9,007 states (`REFILLS_FIRST`). |
| **The first claim needs no witness among the answers, or every answer.** The first code began a journal whenever the register and the newest chain in sight were empty. Three stores that had only the first, empty transaction, one emptied store, and an old backup began a second chain. | The seeded test, at its eighth seed, once it silenced those who knew most. With random silence it found nothing in 30 seeds. |
| **A store that was put back from files is no witness.** The design took care of empty stores alone. With three authorities, one missed a correction, a second started on an old copy of its folder, the third was down, and an old register went on without it. | A model as an outside checker, on the real programs. The store now has a sequencer's stamp. |
| **A counter that is no witness catches up with the others.** The design left that to the registrar's next claim. So moving the authorities to new disks, one after another and with no change meanwhile, lost the whole journal while all were healthy. | The same checker. The search `JOURNAL_PEERS` covers it. |
| A reader claims no term if a quorum agrees. Otherwise two desks append empty transactions at each other for ever. They must agree in the transaction's own term, as in Raft's figure 8. | The need, by reading. The condition is the planted fault `READS_ANY_TERM`, which takes four terms. |
| A term is the time with random bits. A counter shows the signed claim when it refuses. | With a liar, two processes could be granted one number. A liar could also name a huge one. |
| Each request is signed for one authority. | Otherwise a liar could replay an old term to an emptied store, and make it a witness. |
| A witness takes a later term with the append. | Otherwise a counter that was down at the claim would stay behind until the desk restarts. |

One hole is left, and the model excludes it: a disk is emptied and refilled during a single claim that it had granted, while three others are silent. The same goes for one that is emptied, and catches up, during a single append that it had taken.

The first three searches keep the property in 893,367, 1,628,343 and 464,647 states, and each of ten planted faults breaks it.
Of the seeded test's planted faults, "all seven lie at random" was never caught in 20 seeds, since random liars do not agree. "All seven go back together" took its place.
Three faults were also put into the code itself. The seeded test caught an append of an older term at once. It missed both adopting the longest chain and trusting an adopted chain, which need a tail that grows at one authority over several failed claims. `JournalWriterTest` now plays that course.

## The order of the log

A restored log must extend every head that a node has saved, so the restore needs the lost entries' bytes and their order.

| option | result |
|---|---|
| Post one at a time | The order is known, but a list of 10,000 takes as many rounds of consensus. |
| Store each entry's position after its receipt | It leaves out the group in flight, which is the one that is lost. |
| **A worker puts a group of up to 256 in one batch** | Chosen. The journal's order is then the log's, unless that worker lies. |
| **And search under a head that the restored log does not hold** | Chosen too. The root proves the answer, so the search needs no trust. |

The search also ends the refusal after a lost extension. Its bytes depend on which four of the signers a worker picked, which is one of 35 ways. Each counter keeps its own signature, and signing is repeatable.
It tries the journal's order first, and then more and more departures. In the tests it finds an extension at the start, middle or end of 256 amendments, and 200 random orders of up to seven entries. It gives up after five million hashes of a leaf.
It does not look for a lost close or opening, and a lost ballot cannot be found.

## A missed opening

B1300's page argued that a first late start and a second have the same bytes, so that no rule can tell them apart. That is true only while an authority leaves no trace of *nothing having happened*.

| option | why not, or why |
|---|---|
| Start if no authority has a head or a journal | Rebuilt machines say just that. It would make B1300 happen with no operator. |
| Write a mark when the log begins | A lost disk loses the mark, which reads as "never began". So does a folder of 0.6.0. |
| **Write a note at the signing, and delete it when the log begins** | Chosen. A lost disk then shows nothing. |
| The same, valid wherever it is found | A backup of the keys' folder from just after the set-up brings the note back. So the note states its own birth time, as a sequencer's stamp does. |

The first code asked the counters alone. The outside checker kept them down while servers gave a receipt, lost the board, and started the counters first: a second log began. So an authority's servers must answer too.

Where the keys were copied to another machine, the note is not valid, and a missed opening needs `replica restore` with no copy. That is why a counter that runs before the opening writes a second note.

The same kind of note says that an authority has stored no amendment. Without it, every restore of an election whose registrar had made no change would have waited for her to fill the authorities with an empty journal.

Drills make their own election, and call `ReplicaNode.beginLog` in place of the route that `start-late` used.
