# Journal

Why Quorate is built as it is: each problem, the options tried with their numbers, and the wrong guesses.
Figures here are those of their day. The current ones are in [performance](../docs/performance.md).

Commit 306a9bf, tagged `baseline`, was the first to run a whole election. Later versions are measured against it.

*Kestrel* is the election that Quorate is sized for: 4.2 million members, 18 questions, and 9,000 ballots a second at the peak.

[Bugs](bugs/README.md) has a page for each bug found since 0.4.0: how it showed, its cause, its fix and its test.

## The protocol

| file | subject |
|---|---|
| [ballot-protocol](ballot-protocol.md) | How a ballot is shared, proven and sealed, and the pitfalls that became tests |
| [ballot-version-3](ballot-version-3.md) | Escrow slots, hidden parts and the veil: how they were built, what they cost, and the faults that the tests were seen to catch |
| [review-of-version-3](review-of-version-3.md) | What a second model read and tried in version 3, and what it found |
| [hidden-parts-from-a-seed](hidden-parts-from-a-seed.md) | A cheaper way to the hidden parts, which keeps blame and deniability |
| [cheaper-sealing](cheaper-sealing.md) | Hidden seeds, halves and kits, and what is left of a server's CPU |
| [a-cheaper-server](a-cheaper-server.md) | ML-KEM and SHA-512 in lanes, and fewer frames: an eighth off a server, where the goal was half |
| [finding-the-counts](finding-the-counts.md) | Two searches for the counts in a point, and why nobody waits for a table |
| [no-new-old-ballots](no-new-old-ballots.md) | Why versions 1 and 2 are only counted, and how their verifier is tested with no prover |
| [standby-pads](standby-pads.md) | Why a standby slot has three pads, and what they cost at set-up |
| [second-elections](second-elections.md) | Why setting an election up twice must not reuse its standby masks |
| [question-kinds](question-kinds.md) | Abstentions and options as bits, and how each is decided |
| [sections-from-end-to-end](sections-from-end-to-end.md) | Sections and weights from the member list to the result, and the registrar's limits in each |
| [scores-and-rankings](scores-and-rankings.md) | Their bits, abstention, ties, and the control on the page |
| [firefox-pictures](firefox-pictures.md) | Keeping Firefox from saving a picture of her answers |
| [leads-page](leads-page.md) | How leads on the voting page and on secrecy ended |
| [leads-preparing](leads-preparing.md) | How leads on preparing an election and on the desk ended |
| [leads-results](leads-results.md) | How leads on results, paper and the monitor ended |
| [paper-and-device-check](paper-and-device-check.md) | Envelope codes, groups and stand-in counts for paper; closing the device check's holes |
| [presentation](presentation.md) | Which of logo, photos and order are signed, and what each could leak |
| [amendments](amendments.md) | Replacing codes in the log, and two registrars |
| [preparing-in-a-browser](preparing-in-a-browser.md) | A form for the election file, and the organiser's steps as jobs |
| [help-desk](help-desk.md) | The register in SQLite, and pages for clerks and members |
| [control-room](control-room.md) | One judge of how the election is doing, a watch that waits for no node, and a signed report |
| [lost-amendments](lost-amendments.md) | Putting back the amendments that a restore would lose |
| [last-entries](last-entries.md) | Restoring amendments that only an authority saw |
| [register-journal](register-journal.md) | The authorities keep the register's journal, a restore reads it, and a missed opening needs no rescue |
| [lost-spares](lost-spares.md) | Keeping a lost new code from going to a second member |
| [limits-on-revocation](limits-on-revocation.md) | Why revocations have a limit, and when counters wait for their operators |
| [one-log](one-log.md) | Why a board that loses its disks begins no second log |
| [going-back](going-back.md) | Keeping one tally when a board is put back from backups |
| [closing-by-clock](closing-by-clock.md) | Five ways to close by the clock, how an extension wins after an outage, and mistyped extensions |
| [group-arithmetic](group-arithmetic.md) | A ristretto255 of our own, shaped for batches |
| [scalar-against-vector](scalar-against-vector.md) | What the Vector API gains, and its traps |
| [withheld-paper-figures](withheld-paper-figures.md) | How stand-ins are found without the real papers |
| [envelopes-and-new-codes](envelopes-and-new-codes.md) | Why an envelope follows her code |
| [signed-envelopes](signed-envelopes.md) | Version 2 of paper voting: signed envelopes, a deputy, and cancelled letters |
| [an-accomplice-among-the-authorities](an-accomplice-among-the-authorities.md) | What any protocol can do against an authority that helps a coercer |
| [what-old-formats-keep](what-old-formats-keep.md) | Why five bugs of old elections cannot be mended |

## Casting and counting

| file | subject |
|---|---|
| [the-line](the-line.md) | Why a server holds members in a line, and what the collapse of 0.3.0 taught |
| [not-known](not-known.md) | What the page does when a look-up fails, and how it tells her connection from the servers |
| [sealing-at-review](sealing-at-review.md) | Why Cast is one request, and how a late post is told so |
| [her-budget](her-budget.md) | Why her connections come from a purse, how she leaves a slow sealer, and which lies must cost her time |
| [front-door](front-door.md) | Why members wait before the handshake, how the seats follow the machine, and how a flood is told from an employer |
| [desk-for-many-votes](desk-for-many-votes.md) | One sign-in and one site port for all of an organiser's votes, resting, and a trial in a browser |
| [standing-service](standing-service.md) | How one process on one port hosts many votes: requests, consent, keys, crashes and sleep |
| [awake-votes](awake-votes.md) | Which of a host's votes run, and why a stranger cannot wake them all |
| [lights](lights.md) | How members learn of load and are called from home, and why a server's own outage is not load |
| [a-cold-server](a-cold-server.md) | Why members leave a slow server by degrees, and a new one states no weight |
| [second-handshakes](second-handshakes.md) | Why members tried four servers with three sites down, the wait when a sealer dies, and a starved cold start |
| [new-member](new-member.md) | One rule for trying another server, what liars and a simulated crowd added to it, and what is weaker without lights |
| [hedging](hedging.md) | Why she dials three authorities on a missed beat and keeps no warm spare, and how a sealer proves its line |
| [crowd-in-virtual-time](crowd-in-virtual-time.md) | What a simulated crowd found in the line, and the choices that it settled |
| [review-of-the-line](review-of-the-line.md) | What liars, a coercer and a greedy member could do to the line |
| [review-of-the-early-seal](review-of-the-early-seal.md) | What a model's review of the early seal, the purse and the exact cap found, and what it left unread |
| [masks-in-turns](masks-in-turns.md) | Why a flood of orders cannot make an honest server late |
| [witnesses-for-escrow](witnesses-for-escrow.md) | Why an escrow slot needs four authorities' word, and how she gets it without waiting |
| [lingering](lingering.md) | How long a sealer waits for a late authority's note, and how it measures that |
| [who-stays-stuck](who-stays-stuck.md) | The line's order after a fault, and what takes the CPU past capacity |
| [carrying-and-links](carrying-and-links.md) | Carrying other sealers' ballots, and keeping a server's links few |
| [relay](relay.md) | One connection for a member: her sealer carries her masks |
| [the-nearest-replica](the-nearest-replica.md) | Why a sealer pings its workers and posts to the nearest, and what that costs in CPU |
| [a-sealers-posts](a-sealers-posts.md) | Why a sealer carries a post to its end, over one link to each replica |
| [server-cost](server-cost.md) | What a server's arithmetic costs, step by step, and what made it cheaper |
| [arithmetic-near-its-floor](arithmetic-near-its-floor.md) | A ballot's roofline, cheaper scalars and verifying, and a stock that full servers did not spend |
| [cpu-for-a-ballot](cpu-for-a-ballot.md) | Cheaper arithmetic for version 3, a counter that falls behind, and why the CPU did not halve |
| [prepared-sessions](prepared-sessions.md) | What a seal costs, what can be done before she arrives, and what a restored snapshot would leak |
| [counting-and-opening](counting-and-opening.md) | Counting each ballot once, and opening only one log |
| [opening-by-groups](opening-by-groups.md) | Sums by band, openings in parts, what the tally takes, and the faults that its tests caught |
| [counting-at-scale](counting-at-scale.md) | Why shards stood idle, and servers that count after the close |
| [counting-cost](counting-cost.md) | Why larger batches do not help a counter, and skipping proofs does |

The line replaced these three designs. They show what it had to avoid.

| file | subject |
|---|---|
| [silent-authorities](silent-authorities.md) | Judging an authority by its own best speed, and how that punished the survivors |
| [what-she-waits-for](what-she-waits-for.md) | The floor when sites fail, pressing Cast in a line, and which tries feed an overload |
| [retries-and-hedging](retries-and-hedging.md) | A client that raced its requests, and the first collapse |
| [booth-batching-and-overload](booth-batching-and-overload.md) | A server that refused members when its queue grew |
| [picking-a-process](picking-a-process.md) | Picking among an organisation's processes |

## The board

| file | subject |
|---|---|
| [consensus-choice](consensus-choice.md) | Simplex, with dead leaders skipped early |
| [board-data-path](board-data-path.md) | How ballots reach the log, and what a worker keeps and refuses |
| [who-verifies](who-verifies.md) | Every replica verifying, against f + 1 of them |
| [four-organisations-vouch](four-organisations-vouch.md) | Why counters may skip what four authorities' own replicas have verified; square roots from the origin; what verifying still costs |
| [counters-on-idle-cores](counters-on-idle-cores.md) | Why a nice counter still delays the replica beside it, and the idle policy does not; reading from its own replica |
| [second-review-of-casting](second-review-of-casting.md) | A review of hidden seeds, halves, kits, roots, vouching, the standing service and the changed fault tests |
| [batch-size-against-wait](batch-size-against-wait.md) | A common beat and a rota, for large batches with short waits |
| [overlapping-rounds](overlapping-rounds.md) | Early proposals, stand-in leaders and acks for leaders, for replicas that are far apart |
| [the-board-short-of-cpu](the-board-short-of-cpu.md) | Who verifies when replicas are full, why sealers keep their near replica, and the fixed cost of a batch |
| [fewer-rounds](fewer-rounds.md) | A slower pace that cuts a busy board's CPU, and what many workers cost |
| [workers-on-duty](workers-on-duty.md) | Why a replica names who makes batches, and what each length of the beat costs |
| [the-boards-cost](the-boards-cost.md) | Why the replicas' and counters' CPU did not halve, how the beat and the pace fit, and a cold restart at Kestrel's size |
| [work-that-workers-need-not-do](work-that-workers-need-not-do.md) | Spreading the verifying evenly, and polling less |
| [ordering-without-certificates](ordering-without-certificates.md) | Two hops saved for more CPU: built, measured and reverted |
| [passing-over-slow-replicas](passing-over-slow-replicas.md) | Getting round slow workers, verifiers and leaders |
| [stale-answers-and-echoes](stale-answers-and-echoes.md) | Asking a quorum before saying "not yet", and holding back echoed ballots |
| [restart-recovery](restart-recovery.md) | How a replica rejoins without trusting its disk, and what makes a cold restart slow |

## Storage and the record

| file | subject |
|---|---|
| [record-and-receipts](record-and-receipts.md) | The tree, heads, receipts and fork evidence |
| [one-rule-for-heads](one-rule-for-heads.md) | Making four readers accept the same signatures |
| [forty-million](forty-million.md) | The order stored once, and what a roll of 40 million costs |
| [settled-history](settled-history.md) | Stretches and bundles, so that a long election stays small |
| [bit-rot](bit-rot.md) | Finding and repairing damage without cutting a log |
| [roll-and-tables](roll-and-tables.md) | Holding the roll and tables of millions of members |
| [reading-the-log](reading-the-log.md) | Following the log from replicas that may lie |
| [slow-links](slow-links.md) | Downloads that fill a thin link and do not time out on it |
| [audit](audit.md) | Streaming a whole audit, auditing in parts, and records spoiled to test it |

## Running nodes

| file | subject |
|---|---|
| [transport-on-netty](transport-on-netty.md) | The transport's rewrite, its costs, and overload at the socket |
| [handshakes-and-sockets](handshakes-and-sockets.md) | A share of the CPU for handshakes, whom to close for room, and what a member costs |
| [what-a-connection-costs](what-a-connection-costs.md) | One sealer's handshakes, packets and CPU for each ballot, and what was removed |
| [masks-ordered-twice](masks-ordered-twice.md) | Why receipts collapsed past capacity |
| [a-board-on-slow-links](a-board-on-slow-links.md) | Why a burst jammed slow links between replicas |
| [leads-board](leads-board.md) | How testers' leads on the board ended |
| [handshakes-by-turns](handshakes-by-turns.md) | Keeping receipts level past capacity, and the gate's windows |
| [resting-loops](resting-loops.md) | Where a warm server's CPU goes, and why its loops do not sleep between turns |
| [congested-connections](congested-connections.md) | Four faults that showed only when a connection was full |
| [honest-health](honest-health.md) | How a node learns that it is cut off, halted or on the wrong election |
| [measured-health](measured-health.md) | Typed faults, and a probe that measures whether members can vote |
| [address-notices](address-notices.md) | Adding and moving machines by a signed notice |
| [jvm-options](jvm-options.md) | Why the launcher chooses the JVM's options |
| [collectors](collectors.md) | Why a node that has its machine gets ZGC, on a heap that it has touched |
| [package-and-proxies](package-and-proxies.md) | The Debian package, proxies and private metrics |
| [operators-leads](operators-leads.md) | How testers' leads on the close and the operators' commands ended |

## The voting page

| file | subject |
|---|---|
| [voting-in-a-browser](voting-in-a-browser.md) | The voter's side in a page, with never a second ballot |
| [the-twin](the-twin.md) | How the page is held to the decisions of Java's member, and where it differs |
| [one-device](one-device.md) | Double taps, second tabs, shared devices, and who posts a saved ballot |
| [page-at-the-front-door](page-at-the-front-door.md) | Cast before the look-up, the second name, the hours with no lights, and three engines' connections |
| [what-she-is-told](what-she-is-told.md) | One function from evidence to what a member is told, and how tabs tell each other |
| [page-on-a-phone](page-on-a-phone.md) | What runs in the worker, how a slow phone is timed, and what keeps version 3 quick there |
| [site-after-the-close](site-after-the-close.md) | Showing the result and checking receipts once the nodes are off |
| [words-for-members](words-for-members.md) | Descriptions, languages, the preview and the printed result |
| [watching-the-page](watching-the-page.md) | How the monitor checks the hosted page, and what it cannot see |

## Organising

| file | subject |
|---|---|
| [set-up-by-files](set-up-by-files.md) | Set-up with no dealer or service |
| [set-up-by-a-coordinator](set-up-by-a-coordinator.md) | A mailbox that is trusted for nothing |
| [operators-in-one-command](operators-in-one-command.md) | From an invitation to a running node; named units and containers |
| [member-lists](member-lists.md) | Telling members from footers and twins, and never dropping a row |
| [time-zones](time-zones.md) | Shipping zone rules that are newer than the JDK's |
| [who-has-a-code](who-has-a-code.md) | How the desk knows whose code has gone out, and that two spellings are one person |
| [sending-mail](sending-mail.md) | Mail that is never sent twice, and servers that refuse or limit it |
| [mail-and-letter-words](mail-and-letter-words.md) | What mails and letters say, in which language, and how the postal address is found |
| [new-user-trial](new-user-trial.md) | What went wrong when the docs were followed from the start |
| [who-owns-a-members-details](who-owns-a-members-details.md) | Why only her row holds a member's details |
| [turns-at-the-register](turns-at-the-register.md) | How commands and the desk share the register |
| [a-second-copy-of-the-register](a-second-copy-of-the-register.md) | A backup that gets every change, and an old copy that follows the board |
| [the-register-as-a-cache](the-register-as-a-cache.md) | The register and the desk's staff write through a journal at the authorities |

## Load and speed

| file | subject |
|---|---|
| [honest-load](honest-load.md) | A load that is as hard as members at home |
| [one-machine-limit](one-machine-limit.md) | What limits one machine, the baseline, and a connection for each voter |
| [kestrel-on-many-machines](kestrel-on-many-machines.md) | Voters in booths: from a p99 of 905 ms to 245, power loss, and 30,000 a second |
| [home-on-many-machines](home-on-many-machines.md) | Voters at home at the peak, with faults and overload |
| [against-the-release-before](against-the-release-before.md) | Release 0.4.0 and 0.3.0, run in turn on the same machines |
| [version-3-against-0.5.0](version-3-against-0.5.0.md) | What version 3 gains when sites fail, and what it costs |
| [the-slowest-in-a-hundred](the-slowest-in-a-hundred.md) | Who makes up the healthy p99, and why no small change saves CPU |
| [overload-rig](overload-rig.md) | Overloading real servers on one machine, and 0.3.0's collapse there |
| [where-the-time-goes](where-the-time-goes.md) | Release 0.7.0 at the peak, beside its limits: who is busy, who waits, and what stands in the way |
| [earlier-runs-at-the-peak](earlier-runs-at-the-peak.md) | The twelve runs before those: 128 cores, the ramp's slow seconds, and generators that fell behind |
| [sites-fail-on-many-machines](sites-fail-on-many-machines.md) | Who waits when far sites fail at the peak, and what bounds each miss |
| [cheaper-generators](cheaper-generators.md) | What a played voter costs, and how long a drill holds its machines |
| [doubling-under-load](doubling-under-load.md) | Added servers take their share, but cold ones make members wait |
| [0.7.0-against-0.6.0](0.7.0-against-0.6.0.md) | Each timed run of release 0.7.0's builds in turn with 0.6.0 |
| [earlier-figures](earlier-figures.md) | Figures of earlier releases that were not measured again |
| [a-thousand-machines](a-thousand-machines.md) | Whether eight times the small machines add up, and why a thousand were not run |
| [thousand-machines-again](thousand-machines-again.md) | What small machines carry with the new front door, the board at 30,000 a second, 500 machines at 15,000, and what grows with the machines |
| [a-full-crowd-and-eight-times](a-full-crowd-and-eight-times.md) | Release 0.7.0 under the triple crowd at full size, and with eight times the servers: what limits each |
| [long-run](long-run.md) | An hour of faults and amendments, with an upgrade from 0.6.0, and what each node held |
| [distance-in-drills](distance-in-drills.md) | Far sites and bad disks on one machine, and the worst five seconds |

## Structure and checks

| file | subject |
|---|---|
| [modules](modules.md) | How the code is divided, and what is written twice on purpose |
| [simulator](simulator.md) | What seeded faults found in consensus, the sequencer and whole replicas |
| [drills](drills.md) | How drills check, lie and scale, and what they found |
| [a-voter-for-a-millisecond](a-voter-for-a-millisecond.md) | A load generator's voter with no secrets, and the files that a backlog takes |
| [fuzzing](fuzzing.md) | Fuzzing every decoder |
| [test-schedule](test-schedule.md) | One queue for all tests, what its CPU goes on, and a network for each job |
| [reproducible-release](reproducible-release.md) | The same archive from the same commit, and the committed class list |
| [answers-name-their-election](answers-name-their-election.md) | Why the election id is in every answer, and not in every path |
| [second-verifier](second-verifier.md) | What a verifier written from the specification found missing in it |
| [independent-check](independent-check.md) | The promises, checked by a harness that shares no code with the drills |
| [review-of-version-2](review-of-version-2.md) | The faults and weakened tests that a model's review found, and what it left unread |
| [review-before-the-freeze](review-before-the-freeze.md) | What a model found in paper ballots, the device check, the changed fault tests and the riskiest fixes |
| [changed-fault-tests](changed-fault-tests.md) | Whether the changed fault tests are still strict enough |
