# Two elections with one set of standby masks

## The problem

Standby tables are made before the manifest, so their masks cannot depend on the election id. They follow from the
definition and the member's key. The id also covers the tables' roots and the authorities' signatures, which were
randomised. So running `election sign` and `election assemble` again gave a valid election with a new id, in which the
codes already sent still worked. Clients save a ballot under the id, so they made a second one.

Subtracting a member's two ballots cancels each mask that is on standby in both. With `h` such slots, `t - h`
authorities interpolate the difference of her answers, and so read every answer that she changed. After two outages of
the same three authorities, one is enough. `SecondElectionTest` does this for `h` of 1, 2 and 3.

At first we left it as an operating rule. That was weak: signing again is just what someone would try after a failed
election, and no tool objected.

## A wrong guess

We had guarded the other case. An authority records what it signed, and refuses the same definition with another roll,
"since the two would share masks". The test shows that a new roll shares none, because a mask depends on the member's
key. The dangerous case was the same roll, which that record let through. It stays, against a roll that repeats keys.

## Options

Only the last two were built.

| option | verdict |
|---|---|
| Mix the id into a standby mask | The mask must open the table's entry. A public offset or factor leaves a known linear relation between the two ballots |
| Leave the signatures out of the id | Changes the id of every stored election, and one authority still gets a new id from a new table |
| Each node records the id that it serves | The record is gone after recovery from a key backup. It also misses two ids that are served by different honest nodes |
| Refuse to sign once voting has opened | Forbids a late set-up, and does not bind a dishonest authority |
| Sign manifests without randomness | Chosen. Honest tools give one id for one definition and roll, from the key files alone |
| Tie each code to the id | Chosen. It holds whatever the authorities do, and nobody keeps any state |

Codes are written only after the manifest is signed, so their 40 check bits can cover the id in place of the definition.
The member's own client then refuses her code under any other manifest, before it sends anything. An authority that grinds
ids cannot aim at a check, since it does not know the code. Keys, rolls, tables and ballots do not change, and neither does any verifier.

Tied codes need the repeatable signatures. Otherwise an authority that signed twice by mistake could leave the registrar with one id and the
operators with another, and every code would be void after the secret was erased.

Clients still read the older check, so that codes already sent stay good. That costs one bit of protection against typing
errors. Nobody can turn a new code into an old one without knowing it.

## What is left

A registrar who kept the secret can issue the same credentials for a second id, if an authority makes one.

Operators can also restart the same id on empty disks. Nobody who has lost all state can tell that from a late first start. A member's device
posts its saved ballot again, but another device makes a second. That is the board losing more than `f` disks, and
the threat model lists it under second ballots. `election sign` says, when it has signed before, that signing again does not make a new election.
