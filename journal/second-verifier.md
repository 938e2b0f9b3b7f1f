# The second verifier

## The problem

An election is only as checkable as its specification. If the one way to audit a record is to run the
project's own Java, a bug shared by prover and verifier goes unseen, and an auditor must trust our code.
So `web/verifier` was written in TypeScript from `docs/specification.md` and `docs/spec/` by a model that
had read no Java and no booth source. It learned what the Java does only by running it.

## What the specification got right

The first run, with no debugging, gave the expected verdict and log position on all 52 records of
`SpoiledRecords`. It then gave the right tally for two drills, of 339 and 988 ballots. No hash input,
label, layout or equation was wrong.

That says little about the edges, since both the records and the verdicts came from the same code.

## What the spoiled records could not show

The causes that the new verifier printed showed a hole. The records with a changed `f`, `z1` or `z2` are
refused because the seal no longer matches. A verifier with no bit equation and no sharing equation would
pass the whole set, and would count a ballot worth a million votes from a voter with a lying sealer.

So `test/forge.ts` makes tiny elections with every key in hand. It has its own prover, which seals and
signs anything. It also uses other parameters (3 authorities, threshold 2, a short last lane, and 1 to 6
replicas). Both verifiers refused every false proof: answers of 2 and -1, a share off the polynomial,
and errors that cancel within a ballot or across two. With the random coefficients replaced by one
constant, this verifier accepted all three cancelling records, so those tests do guard the batching.

## What the specification lacked

Of 79 forged records, the verifiers differed on 20, and agreed on the tally wherever both accepted.

| gap | how it showed | outcome |
|---|---|---|
| "Every address is `host:port`" | 15 records: port 0, a slash or space in a host, 254 letters, `[zz]`. The Java refused them and the TypeScript did not | the grammar was found by trial, and is now in the specification |
| the time zone is "for display only" | 3 records: the Java refused a zone "unknown to this JDK" or "not in normal form" | the Java was fixed; see below |
| the position to report for a fault in a file | 2 records: a missing manifest, and a record with two faults. The other positions had to be taken from `expected.json` | the record's page now has a table of positions. With several faults, verifiers may name different ones |
| two rules for the quorum | found by reading: `R - f` on one page and `floor((R + f) / 2) + 1` on the other. They differ at 3 and 6 replicas | forged records showed that the audit uses the second. The first is what consensus needs to run, and the specification now tells them apart |
| the seal's message | it was only in the section on casting, which a verifier was told to skip | it is now in the ballot's validity rules too |
| "no space" in a key name, and the least length of an unknown key's signature | the guesses (all Unicode white space, 5 bytes) happened to match | both are now stated |

The time zone was a defect in the code. It made a record's validity depend on the auditor's time zone
database: an election in a newly added zone would be invalid on an older JDK. No second verifier could
match that rule, so both now accept any text.

The wrong guess was that the risk lay in the mathematics. Every difference in a verdict was in a field
that has no effect on the result, where the prose had been loose because it seemed not to matter. A verdict on the
whole record hangs on those fields all the same.

## Batching

The record of `workloads/smoke.json` has 988 ballots, 18 questions, 7 authorities and 3,000 members.
Each row is one run of the whole command under Node.js 20, on one core of a busy AMD EPYC machine.

| equations in one multi-scalar multiplication | CPU seconds |
|---|---|
| 1 | 59.0 |
| one entry's (12) | 24.8 |
| 3,072, about 256 ballots | 5.8 |

The rows differ only in `demandAll` and `EQUATIONS_PER_BATCH`. The last was kept. It costs a few lines:
an equation is a list of terms, and terms on the same generator or key merge. A failed batch is halved
until one equation is left, which gives the entry and the cause. Pending equations are checked before
any later fault is reported, so batching does not change the position.

## All cores

On one core, 4.2 million ballots would take over five hours. A ballot's own checks need only its bytes and its member's
entries, so batches of 512 go to a pool of processes. Each returns its members, its sums and its first fault. The main process
keeps what depends on order: the tree, second ballots, amendments and the close. It takes the batches in the log's order, so
the position reported does not depend on the number of cores, and `spoiled.test.ts` checks that with batches of 16.

- **Processes, not threads.** They inherit the TypeScript loader, so the release can ship the source that an auditor reads, with
  no bundle. A job carries its members' roll and table entries, so no process but the main one holds those files.
- **The roll had to go to the pool too.** Decoding each key costs about a twentieth of a ballot, which on one core would have been
  longer than all the ballots on 32.
- **Hashes come from Node.js**, since the main process hashes every entry. The curve is still plain JavaScript, and is nearly all the cost.

A record of 100,000 ballots took 26, 37 and 42 s on a virtual machine of 32 shared cores, start-up included. In proportion, 4.2 million
would take 18 to 29 minutes, against an aim of 20. That size was not run. The guess from one core's 4.5 ms a ballot was 10 minutes,
and it was wrong because with every virtual core busy a ballot took 7 to 10 ms.

A profile gives half of the time to the library's multi-scalar multiplication and two fifths to decoding points, both in `BigInt`. By
counting additions, a multiplication of our own that skips the zero digits of 128-bit coefficients would save about a sixth of the
whole. It was left out, so that this verifier still has no curve code of its own.

## Version 3

Version 3 was added the same way, by a model that read the specification, the vectors and no Java or page source. It also read the counter's table of `/result` in
`spec/authority-api.md`, which is the only place with the format of a mirror's `result`. The first run gave the frozen record's result, and the expected verdict and position on all
62 spoiled records of version 3. A forger of its own then made 59 records, and the verifiers agreed on each. No hash input, layout or equation was wrong.

As before, the gaps were in what has no effect on the counts. Each was settled by forging a record and running the Java on it.

| gap | how it showed | outcome |
|---|---|---|
| the order of the authorities **used**, with several parts | a mirror's `result` is compared whole, so the order decides between exit 0 and 3. Openings in the log's order 1, 3, 3, 2, for parts 1, 0, 1, 0, gave `[3, 2, 1]` | it is part by part, and now stated and tested |
| `excluded` in `/result` had "the log position of that opening" | the field is a list, `positions`, and an authority may sign several wrong openings. The list had only the first | now stated, with the fields' names and the order |
| "the escrow keys must differ" did not say from what | the definition has its own rule against repeated keys. The Java passed an escrow key equal to a signing key | from each other only, and now stated |

Three readings were checked too, and needed no change: the limit of 1,024 bits is for each section and not the election, 1,000 lanes pass and 1,200 do not, and `A` may exceed the number of answers.
The rule for merging was compared on ten random elections of seven sections, each with at least two merged groups. Both verifiers made the same groups.

### Planted faults

| fault planted in the verifier | tests that then failed |
|---|---|
| one coefficient for all equations | errors that cancel in the two link equations, in `z1` and `z2`, and across ballots |
| every `gamma` is 1 | errors that cancel across the lanes of an escrow slot, or of `Eph` |
| every drawn `w` is 1 | errors that cancel across fresh slots, or escrow slots |
| no link equations | a million votes behind a free `z4` |
| no sharing equation | shares of a million votes; errors across a fresh slot's lanes; a veil swapped before the proof |
| no `hv` in the digest | a veil swapped after the seal |
| no bit equation; no limit on escrow slots | an answer of 2; too many escrow slots |
| no key proof; keys may repeat; any spare replaces | a multiple of another's key; one key twice; a replacement across weights or sections |
| every `phi` is 1 | a vote moved between groups |
| no proof of an opening | a vote moved between lanes; another escrow key |
| no range check | a hint that borrows from its neighbour |
| a majority in floating point | a margin of 1 where the products pass 2^53, which only weights can reach |

Where a fault changes a challenge, the forger was changed to match.

### The search

The search meets in the middle, and what it finds passes the same check as a hint, so an auditor need not read it.

- **The key of a point.** An element's encoding takes a square root. Eight times its Edwards point has one value, and that point's `x` needs only a share of a batched inversion.
  A step takes 10 µs. The cost is one read of a field that the library marks as protected.
- **The space.** A lane has `2^(A b)` values, but each digit is at most the weight cast, and is a sum of ballots' weights. The search takes the smaller of those two spaces. Without the second,
  three ballots that weigh 60 million between them would be beyond reach. With it they have 36 possible totals in a lane.
- **The limit is in steps, and is known before the first.** A time limit would give one record different verdicts on different machines, after a long wait.
