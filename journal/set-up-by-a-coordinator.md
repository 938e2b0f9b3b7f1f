# Set-up through a coordinator

## The problem

With [files](set-up-by-files.md), 7 authorities and 10 replicas took 121 commands and 67 hand-overs, and a typo meant most of them again.

## Options

Only the last was built.

| option | verdict |
|---|---|
| The parties connect to each other | Needs everyone online together, and keys before there is a manifest to pin them to |
| A shared folder or repository | An account for everyone, anyone can overwrite anything, and nothing says who is late |
| A coordinator that is only a mailbox for the same files | Chosen. The steps and their checks are unchanged, so there is nothing new to trust |

We had rejected a service because it needs trusted connections first. It does not: the files were already safe over any transport. The invitation's TLS key and
token only keep strangers from taking seats. What protects the election is what did before: people compare the definition's hash, and each program finds its own keys in it.

A party fetches the signatures, not the manifest, and assembles that itself. It never fetches a file that it made.

## Counts

Up to running nodes it is now 54 commands and no files: the registrar's check and join, the organiser's one, and three for each of 17 operators (join, test the backup, run).
With 100,000 members, all 19 processes on one busy machine finished in 19 s (`scripts/measure-mail`).

## Corrections

Every definition has a random salt, so "has the file changed?" is asked by building it again with the old salt. A comment is then no change. A seat is found again by its name or else its address. Numbering seats
would hand everyone her neighbour's invitation when one is left out.

The coordinator can announce a new definition at any time, so nothing may be destroyed on its word. Each definition is worked on in its own folder, with its own registrar's secret, and what it replaces is renamed.
`--yes` covers one definition, or a coordinator could collect signatures on as many as it liked.

## What went wrong

Files are written once, and a repeat must have the same hash. That locked out an authority that restarted after sending its table, because a table's signature is randomised. The test of a coordinator that swaps files found it by accident.

## Two registrars

0.3.0 left two registrars to the steps by files, so the safer set-up was the harder one. The coordinator now carries their commitments and halves like any other file, and
`join` runs the same three steps. It needs no trust: each registrar notes the other's commitment beside her secret before she shows her half. A coordinator that plays the
other registrar to one of them gets a roll that the second refuses, so both must end with the published id. Only registrar 1 sends the roll. Registrar 2 keeps the one that she
computed, and the tables' signatures must match it.

## An old version as a downgrade

Version 1 must still be read, so 0.3.0 also signed it. An organiser could bring back its leaks with a definition of that version. A set-up that 0.2.0 began and did not sign cannot be told from
such a one, so both are refused. No code exists before the signatures, so defining it again loses nothing.
