# The standing service

## The problem

Each vote needed every operator at a shell, with new processes, ports and key files. In a trial as a new user, four small votes for 1,025 members took
28 processes, 44 ports and 10 GB, and an annual ballot took 54 hand-offs. The aim is that an organisation installs once, and then hosts every vote.

A *host* is that one process. It runs the same `AuthorityNode` and `ReplicaNode` as `quorate node`, once for each vote, on a `Network` that it lends them.

## Names

| thing | is | made |
|---|---|---|
| An organisation's line | Its name, `host:port`, roles, TLS pin and signing key | once, by the operator |
| An organiser's line | Her name and signing key | once, by the officer |
| A request | The organiser's line, the lines of the authorities and replicas, the definition with stand-in keys, the day of erasing, and a nonce | for each vote |
| The vote's id | The request's SHA-256 | |
| An acceptance | An organisation's signature on the vote's id and its new cards for that vote | on consent |

**The definition is a pure function of the request and the acceptances.** Each host computes it, and nobody sends one. The names and addresses come from the lines, the keys from the acceptances, and the salt is the vote's id.
An authority's "own replica", whose word its counter takes, is the one with the same line. So the organiser cannot put a key, an address or a trusted replica into a vote, and the telephone call that compared definitions is not needed.

## One port and one certificate

A hosted node's address is `host:port/v1/LABEL`. The label is 32 digits of the vote's id and a letter: `a` for the authority, `r` for the replica and `p` for its peer port. `v1` is the version of this form. Earlier releases refuse it as a bad address.

| caller | names the node by | is shown |
|---|---|---|
| A node, a command, Java's client | the TLS server name, `LABEL.peer.quorate.invalid` and so on | that vote's own pinned key. A peer port accepts only that vote's replicas |
| A browser | the path, `/v1/LABEL/...`. It never reaches a peer port, and is nobody's peer | the one public certificate |
| The organiser, a partner's host | no label | the organisation's pinned key |

| option | for | against |
|---|---|---|
| **A TLS key for each vote, chosen by server name** | A connection belongs to one vote, so no peer's message can reach another. The key file is today's, so `extend`, `erase` and `notice` work on it | Connections for each vote that is awake. An eavesdropper sees a label from Java's client |
| One TLS key for the organisation, and paths | Fewer connections | Each vote's key file would hold a key of all the others. An authority and a replica would share a pin |
| A host name for each vote | Browsers could be told apart before the handshake | Needs wildcard DNS and a wildcard certificate |

**The line.** The port has one door, which only paces handshakes. That gives nobody a turn, so each open then waits in its own vote's line, whose seats follow that vote's speed.
A wait at the port does count in each vote's light and for its grace period, or another vote's crowd could make a member late. A vote's members earn their networks credit at the port.
A crowd or a stalled board thus fills its own vote's line. Votes have their own arithmetic threads, so the kernel shares the cores between the busy ones. What they do share is the handshakes, first come first served, and the process's sockets and heap.

## Each vote's own keys

A host draws a vote's keys afresh when it agrees, and derives none from a longer-lived secret, since erasing would then erase nothing. The organisation's keys sign acceptances and wake-ups, and never touch a ballot.
Codes, tickets, masks, receipts and amendments already hang on the election id, which differs since the salt does. The price is that no backup made at installation holds a vote's keys: a lost disk is one lost authority in each open vote.

## Asking and agreeing

The organiser only dials out, so her desk needs no port. Each call is signed by her, names the organisation that it is for, and is safe to repeat. The answer says what the host still lacks.

| step | she sends | the host |
|---|---|---|
| 1 | the request | stores it, if its operator has allowed this organiser to ask. On consent it makes the keys, and answers with its acceptance |
| 2 | all acceptances | checks each signature, and fixes the definition for good |
| 3 | the roll, in pieces | checks it. An authority answers with its escrow key |
| 4 | all escrow keys | checks them. An authority signs the manifest |
| 5 | all signatures | assembles the manifest, and starts the nodes |

Steps 3 to 5 are `SetUp`'s, unchanged. Consent is the operator's command for one vote, or her standing rule. Nothing else makes keys. A rule names one organiser and:

| the rule fixes | so that the organiser cannot |
|---|---|
| The partners, by their whole lines | seat a stranger, or give a partner another name, address or key |
| The least threshold: by default a majority of the listed authorities | pick the two partners who would collude |
| At least 3(t − 1) + 1 replicas | let a group that is too small to read ballots fork the board |
| The usual `minimum_turnout` and `minimum_group`, or more | close after one ballot, and read it in the result |
| The most members, votes at once, and days until erasing | fill the machine, or keep secrets alive for years |

No request, by rule or by hand, may have one key, address or name twice in a role, or under two lines. Only people can tell that two installations are one organisation, which is why partners are listed by the operator.
Under a rule an organiser can hold any vote that she likes among those partners, unseen, with a roll of her own making. She could always invent members, as the registrar, and so isolate a voter. What is new is that no operator sees her sections and weights first.

## Crashes

A vote is a folder, and its stage is a function of the files there. Each step ends in one atomic rename, and no answer leaves before it. So a restart has nothing to replay.

| the folder has | the stage | if killed just before |
|---|---|---|
| `request` | asked | She sends it again |
| `consent`, then the key files | agreed | Keys that exist are kept. No acceptance has left |
| `election/definition` | setting up | She sends that step again. A file that is there is never replaced by another |
| `election/manifest` | running | The same |
| erased keys, then `erased` | erased | Erasing is repeated, and changes nothing more |

A host erases on the agreed day, if its counter holds a final result or its authority never signed. A request whose closing time has passed is refused, so a replay cannot make keys again. A withdrawn request is kept, with no keys, for the same reason.

**With no result,** erasing may destroy a count, and waiting keeps secrets alive ([B2600](bugs/B2600.md)).

| option | against |
|---|---|
| **Wait, warn, and hold the organiser's place, until there is a result or the operator erases** | Keys live for as long as she ignores `/health`, its alert, `status` and her page. It was chosen |
| Erase on the day | An outage of a few days destroys the count |
| Erase if the log has no ballots | A host that is cut off cannot know that |
| Erase 30 days after a running host first finds it overdue | It was built first. Every authority has the same timer, so one stalled board destroys the count at all of them together ([B2700](bugs/B2700.md)) |

Keys that live too long reveal a ballot only if a threshold of them are then stolen, and can be erased on any later day. Keys that are erased too soon cannot be brought back.

**A later close** is an organiser's signed call, of which a host keeps only the latest. Approval has no file of its own: it is the authority's signature on that time, made by `LaterClose`. So the organiser sees what is true, however the operator signed.

**The operator's page** is on the loopback, behind a secret path that lies in the host's folder. A cookie would go to every port of the machine. A lasting secret could be caught by a local user who takes the port while the service is down, so it is new at each start.

## Sleep

A running node has dozens of threads, and timers down to a few milliseconds. To make each of them quiet would touch the whole of consensus, the detector and the counter, and would leave the memory.
So **a vote sleeps by closing its nodes, and wakes by starting them.** That is a restart of the whole board, which every promise already survives. Asleep, a vote is its TLS keys and one timer.

[Which votes are awake](awake-votes.md) has the rules. Nodes' own chatter does not count, or none would sleep. `/health` and the lights wake nothing. A finished vote is just asleep: a reader of its record or a receipt wakes its replicas.
Sleep never decides anything: the worst that a wrong lease does is to look like a crash.

Three first guesses were wrong:

- A request was held only until the node listened. `quorate mirror` on a finished vote then failed with 503, since a replica listens before it has heard a quorum.
- A lease ran from the request alone. With a lease of 5 s and ten cold processes on four cores, votes fell asleep while they were starting, again and again. A held request now renews the lease.
- Closing a node seemed enough to free it. A heap histogram showed 203 authorities after 203 votes had gone to sleep, with their secrets: the port kept each one's door. That was 1.2 MB a vote, and is now 0.08.

[Performance](../docs/performance.md#standing-services) has the figures. Sleep is what meets the aim for idle CPU: 20 votes awake took 1.2 cores, and 200 asleep 0.002. A profile of one awake vote had no one cause, but compiling, pings and probes.

## One vote's trouble

What would end a process for one election (a failed sync, a conflict with its own log, a dead thread) cuts that vote's network at once, so that nothing more is confirmed. The host closes its nodes, records why, and tries again later.
A folder that does not open is reported, and the others start. A halt or a fork is already the node's own state. A vote that outgrows the operator's disk quota is stopped in the same way. An exhausted heap still ends the process.

## A review

A model that wrote none of this read the consent, the set-up, erasing, extensions, the operator's page and the office's signed notes. It found three ways to lose keys that a count may need: [B2700](bugs/B2700.md), [B2701](bugs/B2701.md) and [B2702](bugs/B2702.md).
It found no way to seat a stranger, or to use one vote's call or note in another. It ran no crowd, halt or fork.

## A trial from the package

A model that wrote none of this followed the manual, with the unpacked Debian package, Chromium and real processes on three cores. It is one run.
Five hosts took part, with three authorities and four replicas in each vote. After the installation, the officer and the operators used only their pages. One operator agreed to each vote by hand.
Members took their codes from the mails. One voted in Chromium, and the others with Java's client.

| vote | what happened to it | ballots |
|---|---|---|
| The annual ballot | An authority was killed during the set-up, and another during the voting. A third was down at the close | 201 |
| A small vote | It was asked of that dead host, which was then swapped for another | 17 |
| A second, with the annual ballot's members | | 100 |
| A third | The desk was killed during its set-up | 17 |
| The run-off, which ended in a tie | Its host that is only a replica was killed during the voting | 150 |

The last four overlapped. An authority was killed while the three small ones took ballots. Then all four of their hosts were killed, 5 s before the first two deadlines, and three came back after 30 s.
Every member got a receipt, in 6.4 s at most. Each result equalled what was cast, and each record passed `quorate audit`.

It found [B2861](bugs/B2861.md), and these, which were changed:

- A new vote's empty form began with a red error about `election.toml`.
- The page **Codes**, opened during the set-up, stayed empty until she reloaded it.
- Each copy of a list with first names and surnames gained a column "name 2". The copy now leaves the whole name out, if the parts spell it for everyone.
- The operator's page named an option of the command.

It did not try systemd, the day of erasing, letters, or a web server in front of the desk.

## What remains

| | what, and where to begin |
|---|---|
| 1 | **An awake vote is not cheap.** It keeps all its timers, pings and about 60 threads. [Their number is bounded](awake-votes.md), but members in dozens of votes at once still wait. Half of the cost is the probes between authorities, their ticks and their trial orders |
| 2 | **The targets with 200 votes.** [Ten organisations were measured](../docs/performance.md#standing-services) with 56, once each. A restart misses its aim if members come to many votes together |
| 3 | At [the desk for many votes](desk-for-many-votes.md): "Send my code again" and the portal, staff who see only their own co-operative's votes, a backup with no shell, and sites that outlast the desk |
| 4 | The operator's page is in English only, and does not tell her by itself that something waits |
| 5 | The registrar's and the officer's requests to a sleeping vote wait in line with strangers'. They are signed, so `MemberCheck` could tell them apart |
| 6 | A test with real kills. [One record across five votes](independent-check.md) was checked, with a harness that is not in the project. `InterruptedSetUpTest` only leaves the files that each kill would, and the other tests stop hosts in order. No test has a crowd, a halt or a fork beside a healthy vote |
| 7 | A node's peers' buffers are sized for the whole heap, and its share is fixed when it starts. Its own metrics are not served, and lines that its virtual threads log do not name its vote |
| 8 | Two registrars, and a change of address. The unpacked package has been tried, but neither the host's unit nor the desk's has run under systemd |
| 9 | A host with only a replica learns of no result or extension |
