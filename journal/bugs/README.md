# Bugs

A page for each bug found since release 0.4.0, and for each that a fix brought in. Models found them all, and a number is only a name.
[The known issues](../../docs/known-issues.md) say what to do about those that are not wholly fixed. [Costs](costs.md) times 0.5.0's fixes together.

A test of an open bug asserts the right behaviour, and is marked `@KnownBug` in Java or `knownBug` in the page's tests. It passes only by failing for that bug's reason.

| | bug | state |
|---|---|---|
| [B1](B1.md) | A restore drops ballots that survivors had committed past their saved heads | fixed |
| [B2](B2.md) | A restore accepts a board that is still giving receipts | fixed |
| [B3](B3.md) | Workers that a notice added are not asked | fixed |
| [B4](B4.md) | An ack outlives its disk | fixed |
| [B5](B5.md) | A second restore from one copy uses the same rounds again | partly fixed, and the rest is a limit |
| [B6](B6.md) | A decided ballot gets a "verified" ack unverified | fixed |
| [B7](B7.md) | A quorum on disk snapshots forks the log | fixed as far as any rule can; the rest is a limit |
| [B8](B8.md) | With the sequencers' disks lost, intact workers cannot be restored from | fixed |
| [B9](B9.md) | A mirror, a site or a receipt is reported before it is on the disk | fixed |
| [B10](B10.md) | `--request FILE` overwrites any file | fixed |
| [B11](B11.md) | `keys passphrase` zeroes a hard-linked backup | fixed |
| [B12](B12.md) | Two copies of the registrar's file give two members one code | fixed |
| [B13](B13.md) | After a failed write of `--out`, members are left with no code | fixed |
| [B14](B14.md) | A counter takes a second of silence for "no other log" | fixed as far as any rule can; the rest is a limit |
| [B15](B15.md) | Load, or a pause of a second, puts honest authorities on standby | fixed in version 3; versions 1 and 2 make no new ballots |
| [B16](B16.md) | An extension puts healthy authorities on standby | fixed |
| [B17](B17.md) | Back shows the next person her answers and a live Cast | fixed |
| [B18](B18.md) | A corrected `--email` is ignored | fixed |
| [B19](B19.md) | Real nodes give TLS session tickets | fixed |
| [B20](B20.md) | A damaged file is read as absent, so its guard opens | fixed |
| [B21](B21.md) | A browser with no storage makes a new ballot at each reload | fixed |
| [B22](B22.md) | The page says "Your ballot is cast" of a ballot with other answers | fixed |
| [B23](B23.md) | One sealer's word makes the page or the terminal say that voting has closed, or has not opened | fixed |
| [B24](B24.md) | Members who came in time, but were never greeted, are refused in the grace period | fixed |
| [B25](B25.md) | False beats, late alarms or a sleeping device keep her from trying | fixed |
| [B26](B26.md) | After an outage, members have no answer two minutes after the close | fixed |
| [B27](B27.md) | Four sign a later deadline, and the board closes at the old one | fixed |
| [B28](B28.md) | One liar takes back an agreed extension, or jams it | fixed |
| [B29](B29.md) | Monitors and mirrors say nothing of a fork to a shorter log | fixed |
| [B30](B30.md) | A valid record is called invalid without proof | fixed |
| [B31](B31.md) | Status exits with 0, and health is 200, while the election is stuck | fixed |
| [B32](B32.md) | One liar's JSON breaks `status`, or makes it advise a restore | fixed |
| [B33](B33.md) | Lists and letters are misread in silence | fixed |
| [B34](B34.md) | Rot in the worker's tree gives bad receipts | fixed |
| [B35](B35.md) | Exit statuses hide a full disk | fixed |
| [B36](B36.md) | One liar's beats or trickle stop the count, commands and SIGTERM | fixed |
| [B37](B37.md) | One liar's large or unfinished answers exhaust honest heaps | fixed |
| [B38](B38.md) | One authority that lists many servers stops all casting | fixed |
| [B39](B39.md) | Slow holders make the last bundle unreadable | fixed |
| [B40](B40.md) | One liar starves voters by repeating one batch | fixed |
| [B41](B41.md) | One liar's batches or blocks crash honest replicas at every start | fixed |
| [B42](B42.md) | A stranger or a peer ends a node, or takes its quorum | fixed |
| [B43](B43.md) | A power cut as voting opens wedges the board | fixed |
| [B44](B44.md) | One bad sector stops a replica at every start | fixed |
| [B45](B45.md) | A quorum cannot go on if only f of it hold the settled history | fixed |
| [B46](B46.md) | One unreadable file in `extensions/` stops a counter that says it is ready | fixed |
| [B47](B47.md) | Threads can die while `/health` says ok | fixed |
| [B48](B48.md) | Small faults of the pages | fixed |
| [B49](B49.md) | The terminal ignores its saved receipt when the nodes are off | fixed |
| [B50](B50.md) | Ctrl-C gives no report, a killed run leaves codes, and a corrected address is forgotten | fixed |
| [B51](B51.md) | Ignored notices, `join` on a thin uplink, a long notice, and departures from HTTP | fixed |
| [B52](B52.md) | Replicas burn each other's quota, a hung shard costs 10 s a round, and a forked replica says "catching up" | fixed |
| [B53](B53.md) | Documents that are false | fixed |
| [B54](B54.md) | Tests that cannot fail, that were weakened, or that can hang or flake | fixed |
| [B55](B55.md) | Switching off added workers loses ballots that have receipts | fixed |
| [B56](B56.md) | A worker is healthy while a file of ballots is empty or gone | fixed |
| [B57](B57.md) | Empty folders begin a second log before the opening time | fixed |
| [B58](B58.md) | A backup that was taken at the upgrade is not seen as a copy | fixed |
| [B59](B59.md) | A board of one replica forks when it is put back from a copy | fixed |
| [B60](B60.md) | `authority erase` destroys the keys of an election that signed through a link | fixed |
| [B61](B61.md) | New data folders are not synced into their parents | fixed |
| [B62](B62.md) | `authority confirm` says "Confirmed", and a restart forgets it | fixed |
| [B63](B63.md) | `--list` and `--only` guess their columns | fixed |
| [B64](B64.md) | `--list` and `--only` drop every warning | fixed |
| [B65](B65.md) | `roll add` of a revoked id skips the check for the same person | fixed |
| [B66](B66.md) | Members above the header, and rows of formulas, vanish in silence | fixed |
| [B67](B67.md) | Letters mix two addresses, or lose the street | fixed |
| [B68](B68.md) | One honest signer's next command undoes an agreed extension | fixed |
| [B69](B69.md) | With a threshold of half or less, the others close over a signed extension | fixed for new elections; open in those that were signed with such a threshold |
| [B70](B70.md) | A signature that is read while it is being copied is never read again | fixed |
| [B71](B71.md) | `close` says "refused", and the order closes the election later | fixed |
| [B72](B72.md) | Restarted with the board off, an authority that published the result says "open" | fixed |
| [B73](B73.md) | Restarted without its counter, a halted authority's server gives masks again | fixed |
| [B74](B74.md) | One changed bit in a mirror's result turns the status page | fixed |
| [B75](B75.md) | The monitor passes a page that is changed for every browser | fixed |
| [B76](B76.md) | A browser calls a ballot counted that the log lacks, and does not post it again | fixed |
| [B77](B77.md) | A member who came in time and is interrupted loses her ticket | fixed |
| [B78](B78.md) | A cached page of the last election refuses her new code | fixed |
| [B79](B79.md) | A replica serves a damaged roll, and misses one that is replaced | fixed |
| [B80](B80.md) | One replica that is restored while the board runs is healthy and takes no part | fixed |
| [B81](B81.md) | A replica whose disk hangs says ok, and answers no post | fixed |
| [B82](B82.md) | With one worker of each replica down, ballots cannot be read | fixed |
| [B83](B83.md) | A replica takes a rehearsal's history from its peers | fixed |
| [B84](B84.md) | Two notices that were signed from different folders never come together | fixed |
| [B85](B85.md) | A replica that cannot dial its own address keeps the election from closing | fixed |
| [B86](B86.md) | Four seconds of fast clocks stop voting until a restart | fixed |
| [B87](B87.md) | A replica that was off during a restore says "catching up" and never does | fixed |
| [B88](B88.md) | A worker on a thin link to its sequencer never comes back | fixed |
| [B89](B89.md) | Once the replicas have moved, a saved ballot is never posted, and the pages skip a dead worker's sibling | fixed |
| [B90](B90.md) | On a full disk, `extend` leaves a counter that neither stops nor counts | fixed |
| [B91](B91.md) | A following mirror exits if it is started during an outage | fixed |
| [B92](B92.md) | One bad recipient stops or starves a mailing | fixed |
| [B93](B93.md) | A registrar's resumed `join` makes no `roll.secret` | fixed |
| [B94](B94.md) | On a thin link the receipt page's downloads all time out, and the terminal turns away good codes | fixed |
| [B95](B95.md) | `WalkThroughTest` signals a process id that is free | fixed |
| [B96](B96.md) | A made-up code with her roll index opens her hidden ballot | fixed |
| [B97](B97.md) | A typed code stays in the browser's files | fixed |
| [B98](B98.md) | A symbolic link defeats the guard of the public folder | fixed |
| [B99](B99.md) | The codes and the tally give away an authority's share of the few ballots that it gave fresh masks to | fixed in version 3 of the ballot; open in elections of versions 1 and 2 |
| [B100](B100.md) | A member's own program gets clear slots for honest tables | fixed |
| [B101](B101.md) | `notice move` puts a healthy authority on standby | fixed |
| [B102](B102.md) | `authority erase` cannot be repeated, and `coercion record --election` fails for one program | fixed |
| [B103](B103.md) | Saving the list during a mailing sends one member another's code | fixed |
| [B104](B104.md) | The site's result never names a later wrong opening | fixed |
| [B105](B105.md) | The pages take another election's result for their own | fixed |
| [B106](B106.md) | The help desk reports a rehearsal's board as the real one | fixed |
| [B107](B107.md) | `quorate vote` cannot vote over a round trip above 1.5 s | fixed |
| [B108](B108.md) | A moved process goes back to its old address on a new data folder | fixed |
| [B109](B109.md) | A backup of freshly restored folders forks the log | fixed |
| [B110](B110.md) | A restore fails for an added worker, and after a kill between its renames | fixed |
| [B111](B111.md) | An authority that reaches no replica says that it is ready | fixed |
| [B112](B112.md) | A replica that is behind within one stretch never catches up | fixed |
| [B113](B113.md) | The roll's heading wins over a surer one in a later list | fixed |
| [B114](B114.md) | Correcting part of a postal address erases the rest | fixed |
| [B115](B115.md) | A backup from half way through a change prints its code again | fixed |
| [B116](B116.md) | Clean member lists are refused | fixed |
| [B117](B117.md) | An `extensions/` folder left from another election keeps this one from closing | fixed |
| [B118](B118.md) | An outage that leaves any replica up is no gap, so the close beats a signed extension | fixed |
| [B119](B119.md) | Clocks of f + 1 replicas that step back reopen the voting | fixed |
| [B120](B120.md) | A starting replica never asks a worker whose notice it learns later | fixed |
| [B121](B121.md) | A withdrawn time comes back to a rebuilt authority, and holds the close | fixed |
| [B122](B122.md) | Back gives the next person her ballot, if she was last at another of the pages | fixed |
| [B123](B123.md) | A stale mirror makes the receipt page say that the record lacks a logged ballot | fixed |
| [B124](B124.md) | With a saved receipt, `quorate vote` never finds a board that has moved | fixed |
| [B125](B125.md) | With the nodes off, a fetched receipt is ignored, and the page contradicts itself | fixed |
| [B126](B126.md) | One honest authority's fast clock opens the election early | fixed |
| [B127](B127.md) | `--without` silences a replica that answers, and a restore drops its ballots | fixed |
| [B128](B128.md) | `status` says that the board has no quorum while members vote | fixed |
| [B129](B129.md) | A mirror gives up on an honest host over a thin link | fixed |
| [B130](B130.md) | A replica with a small heap answers 503, and a mirror ends | fixed |
| [B131](B131.md) | The whole-board simulator hangs once a worker looks for a fork | fixed |
| [B132](B132.md) | An authority that helps a coercer, or a recording, proves her vote | partly fixed |
| [B133](B133.md) | Whoever has her code can read her standby shares | fixed in version 3 of the ballot; open in elections of versions 1 and 2 |
| [B134](B134.md) | A logged ballot counts though its receipt never reached her | a limit |
| [B135](B135.md) | Ditto marks in the last column drop a member | fixed |
| [B136](B136.md) | Part of an address under another heading erases or spoils the rest | fixed |
| [B137](B137.md) | `roll add --list` takes a form's row numbers for ids | fixed |
| [B138](B138.md) | A new column of addresses raises no doubt beside rows of the file of codes | fixed |
| [B139](B139.md) | A clean list is refused or not by where its first 64 KiB end | fixed |
| [B140](B140.md) | `restore --from URL` fails on a host that answers 403 for a missing file | fixed |
| [B141](B141.md) | An outage that all authorities share puts healthy ones on standby | fixed |
| [B142](B142.md) | A paused counter notes no gap, so the close beats a signed extension | fixed |
| [B143](B143.md) | With one counter gone, a board that stalls now and then never closes | fixed |
| [B144](B144.md) | Clocks that are fast in turn add up, and open the election early | fixed |
| [B145](B145.md) | After a restart, f + 1 slow clocks reopen the voting | fixed |
| [B146](B146.md) | Once all replicas have moved, only voters find the board | fixed |
| [B147](B147.md) | `receipt check` refuses a good receipt that is newer than the site's copy | fixed |
| [B148](B148.md) | A restore writes no second copies, so with a worker gone in each replica a bundle is nowhere | fixed |
| [B149](B149.md) | Readers give up on honest replicas over a thin link | fixed |
| [B150](B150.md) | `mirror --saved` says nothing of a worker whose tail it could not read | fixed |
| [B151](B151.md) | A node in `--without` gets one try of 3 s, so a slow survivor is not heard | fixed |
| [B152](B152.md) | A replica that catches up waits for each dead peer in turn | fixed |
| [B153](B153.md) | A stretch outlives the commit that ended it, and a quorum waits for ever | fixed |
| [B155](B155.md) | Many amendments overflow a counter's heap | fixed |
| [B156](B156.md) | An outage uses up the wait for witnesses before the opening | fixed |
| [B160](B160.md) | A made-up code makes the terminal advise deleting her ballot | fixed |
| [B161](B161.md) | The pages wait for silent nodes in turns | fixed |
| [B162](B162.md) | On a long link the pages call nodes silent that she can vote through | fixed |
| [B163](B163.md) | Three more ways in which a member misses the board or her receipt | fixed |
| [B164](B164.md) | One liar can delay a ballot twice over | fixed |
| [B165](B165.md) | The limit on a peer's connections closes honest links | fixed |
| [B166](B166.md) | `status` cannot see a node beyond a round trip of 1.5 s | fixed |
| [B167](B167.md) | The monitor condemns a record that is being uploaded | fixed |
| [B168](B168.md) | A worker that lags holds a look-up for 10 s | fixed |
| [B169](B169.md) | No check reports changed positions, or a result that is gone | fixed |
| [B170](B170.md) | A move that lost when two notices were joined takes effect later | fixed |
| [B171](B171.md) | Authorities that cannot reach each other say that they are well | fixed |
| [B172](B172.md) | An authority whose disk hangs says ok | fixed |
| [B173](B173.md) | A withdrawn time comes back when the data folder is lost | fixed |
| [B174](B174.md) | `status` exits with 0 while nobody can vote, once the workers have been restarted | fixed |
| [B175](B175.md) | A machine's own digits get into letters and results | fixed |
| [B176](B176.md) | `{{Title}}` gives the election's title, and not the member's | fixed |
| [B177](B177.md) | On a slow link the terminal never finds a board that has moved | fixed |
| [B178](B178.md) | The roll's own vague heading is trusted if it is no usual one | fixed |
| [B179](B179.md) | A list loses rows above its header, shortens a name, or adds to an address | fixed |
| [B180](B180.md) | A process that follows its own move calls its right certificate bad | fixed |
| [B181](B181.md) | The first fix of B50 misses corrections, and blanks good addresses | fixed |
| [B182](B182.md) | The stamp takes a killed command for a copy, and a used copy for the original | fixed |
| [B183](B183.md) | Three ditto marks drop a member, and an address in one cell is spoiled | fixed |
| [B184](B184.md) | `authority erase` takes another authority's data folder | fixed |
| [B185](B185.md) | A withdrawal after its time has passed leaves the counter unwilling for good | fixed |
| [B186](B186.md) | With one authority off, `status` fails in every normal close | fixed |
| [B187](B187.md) | Workers without their sequencers cannot be mirrored in parts | fixed |
| [B188](B188.md) | A worker whose sequencer is dead says "catching up" | fixed |
| [B189](B189.md) | A few cut links between counters and replicas stop the close | fixed |
| [B190](B190.md) | An authority does not start if its keys come through a pipe | fixed |
| [B191](B191.md) | Snapshots of two ages fork the log, though the counters answer in time | fixed |
| [B192](B192.md) | `status` calls an election dead from a round trip of 3.2 s | fixed |
| [B193](B193.md) | `quorate vote` waits 20 s for the site's copy, and she misses the deadline | fixed |
| [B194](B194.md) | With a damaged saved ballot, `quorate vote` denies her counted one, or never ends | fixed |
| [B195](B195.md) | After one missed hello, an open ballot asks only every two minutes | fixed |
| [B196](B196.md) | Mailing the uncorrected file again undoes a correction | fixed |
| [B197](B197.md) | Row numbers beside members' e-mail addresses amend the wrong members | fixed |
| [B198](B198.md) | A killed command's stamp passes in a copy of its folder | fixed |
| [B199](B199.md) | Ditto marks on both sides of the id lose members | fixed |
| [B200](B200.md) | A drill's isolation holds a counter for four minutes | fixed |
| [B201](B201.md) | After a short outage, one liar's trickle holds a reader for four minutes | fixed |
| [B202](B202.md) | A witness that answers just after a fork makes the board hide it | fixed |
| [B203](B203.md) | `extend` is slow while the board has no quorum | fixed |
| [B204](B204.md) | A counter that is behind runs out of heap if ballots are large | fixed |
| [B205](B205.md) | Workers that are gone delay a server's news of an extension or the close | fixed |
| [B206](B206.md) | After a lost data folder a counter keeps its hold, but not its signature | fixed |
| [B207](B207.md) | The close needs one worker that all its signers reach | fixed |
| [B208](B208.md) | A withdrawal from before an upgrade is lost with the data folder | fixed |
| [B209](B209.md) | An authority does not start if its keys are in an open file with no name | fixed |
| [B210](B210.md) | `status` fails in a normal close if a counter is silent only to the others | fixed |
| [B211](B211.md) | Counters prove no fork while no replica serves the log | fixed |
| [B212](B212.md) | After a lost data folder, a hold that a fast clock dated wins over a later word | fixed |
| [B213](B213.md) | With the board off, `extend` forgets an extension that the log has | fixed |
| [B214](B214.md) | No close comes if the authorities call different workers of each replica | fixed |
| [B215](B215.md) | A hold that a fast clock dated in the counter's own folder outlasts its withdrawal | fixed |
| [B220](B220.md) | An older copy of another history vouches for a receipt | fixed |
| [B221](B221.md) | A mirror of a copy leaves its tail behind | fixed |
| [B222](B222.md) | A receipt that was wrapped under 44 columns is refused | fixed |
| [B223](B223.md) | Status exits with 1 while replicas take ballots and check their disks | fixed |
| [B224](B224.md) | A node to which there is no route is taken for a stopped one | fixed |
| [B225](B225.md) | `mirror --saved --follow` never writes the tail | fixed |
| [B226](B226.md) | `mirror --saved` passes over a distant worker that has the latest ballots | fixed |
| [B227](B227.md) | `receipt check` says "voting has not closed" on one replica's old head | fixed |
| [B228](B228.md) | Authorities are healthy while the replicas answer and have no quorum | fixed |
| [B229](B229.md) | Status exits with 1 for a finished count that everyone can read | fixed |
| [B230](B230.md) | A worker names its dead sequencer's old address | fixed |
| [B235](B235.md) | Ditto marks with spaces around them drop a member | fixed |
| [B236](B236.md) | Row numbers still amend or mail the wrong members | fixed |
| [B237](B237.md) | With the replicas off and an authority on, the site's copy is ignored | fixed |
| [B238](B238.md) | A member whose address was corrected can be added again | fixed |
| [B239](B239.md) | An open ballot never hears of the close from a sealer that is cut off | fixed |
| [B240](B240.md) | A new postal address under an unknown heading is passed over | fixed |
| [B241](B241.md) | A deleted address blocks `roll replace --out` | fixed |
| [B242](B242.md) | Full mailboxes starve a retry, if the server does not say that they are the cause | fixed |
| [B243](B243.md) | `quorate vote` waits for the board before it gets her ticket | fixed |
| [B244](B244.md) | Once all replicas have moved, the page cannot say that she has no ballot | fixed |
| [B245](B245.md) | A change that is under way ignores a corrected address | fixed |
| [B246](B246.md) | A revoked member whose address was corrected gets two live codes | fixed |
| [B247](B247.md) | An old and a new address under the same headings are mixed | fixed |
| [B248](B248.md) | A dash for a name bears out row numbers | fixed |
| [B249](B249.md) | `--email-column` does not settle the doubt that names it | fixed |
| [B250](B250.md) | An address that is corrected after her code gave way is lost | fixed |
| [B251](B251.md) | Ditto marks shift the cells of a row that ends with a comma | fixed |
| [B252](B252.md) | `quorate vote` says that a board is not running after it has started | fixed |
| [B253](B253.md) | `mail send --wait` lets two whole rounds of retries run | fixed |
| [B254](B254.md) | The page tells every authority her roll index | fixed |
| [B255](B255.md) | A counter misses a board that has gone back while its workers await unordered ballots | fixed |
| [B256](B256.md) | A replica that catches up waits out a long time-out for a dead peer or a lost question | fixed |
| [B257](B257.md) | After a short outage, a mirror stays with the one slow replica | fixed |
| [B258](B258.md) | A batch waits twice for a worker that hangs | fixed |
| [B259](B259.md) | A restart makes a replica forget the witness that stopped it | fixed |
| [B260](B260.md) | A witness's head is still lost before a quorum is up, through damage, or in a restore | fixed |
| [B261](B261.md) | A mirror gives up though most replicas are up | fixed |
| [B262](B262.md) | A sequencer on a link of 1 Mbit/s does not catch up | fixed |
| [B263](B263.md) | The scenario `overload` waits for a line that no longer forms | fixed |
| [B264](B264.md) | A restore never hears a survivor whose answers take over 3 s | fixed |
| [B265](B265.md) | Authorities stay healthy for seconds after the replicas have said that they are cut off | fixed |
| [B270](B270.md) | An audit runs out of heap if ballots are large | fixed |
| [B280](B280.md) | `receipt check` refuses a good receipt on one replica's wrong answer | fixed |
| [B281](B281.md) | `status` exits with 0 for a finished count that nobody can read | fixed |
| [B282](B282.md) | `status` says that voting is open after the count | fixed |
| [B283](B283.md) | Authorities say `cut_off` while members vote | fixed |
| [B284](B284.md) | `vote` tells a member who holds a receipt that her code is unused | fixed |
| [B285](B285.md) | `status` exits with 1 while members vote past workers that are cut off | fixed |
| [B300](B300.md) | A test of the terminal fails now and then, on a failure that no network gives | fixed |
| [B301](B301.md) | One replica that trickles holds `mirror --saved` for two minutes | fixed |
| [B302](B302.md) | A mirror cannot go on if the board has lost entries that the mirror holds | fixed |
| [B310](B310.md) | A starting replica never hears a witness whose answers take over 3 s | fixed |
| [B311](B311.md) | A counter does not look for a fork again after an I/O error | fixed |
| [B312](B312.md) | With the workers' disks lost and the sequencers' intact, the manual's steps do not restore the board | fixed |
| [B313](B313.md) | A restore never asks a named survivor that a notice has moved | fixed |
| [B314](B314.md) | Ballots that were on their way as the grace ended keep the officer's order out | fixed |
| [B315](B315.md) | A witness's head that up to f replicas have heard is not passed on | fixed |
| [B316](B316.md) | After a kill between a write and its sync, the next run acts on unsynced bytes | fixed |
| [B330](B330.md) | A counter that is cut off from the board keeps every head that it hears of | fixed |
| [B331](B331.md) | A replica's `damaged` or `bad_certificate` hides that it is cut off | fixed |
| [B332](B332.md) | Authorities are healthy while the sequencers order nothing | fixed |
| [B333](B333.md) | `status` denies the openings of a finished count | fixed |
| [B334](B334.md) | With the board off, `status` forgets an extension and the close | fixed |
| [B335](B335.md) | A hold that is copied in loses to one that a fast clock dated | fixed |
| [B336](B336.md) | `extend` takes another election's deadline from its counter | fixed |
| [B337](B337.md) | A counter that is killed just after an extension forgets it | fixed |
| [B350](B350.md) | One matching name confirms every row of a list | fixed |
| [B351](B351.md) | A new postal address is passed over if the roll's postal headings are unknown | fixed |
| [B352](B352.md) | Unsigned words still outweigh her receipt or the site's copy | fixed |
| [B353](B353.md) | Letters mix two addresses of the first list | fixed |
| [B354](B354.md) | `roll add` misses a member whose address is in other columns of the row | fixed |
| [B355](B355.md) | After her vote the page tells a further authority her roll index | fixed |
| [B356](B356.md) | Silent authorities keep a look-up from a board that has moved | fixed |
| [B358](B358.md) | The help desk does not see that a restored board has lost its changes | fixed |
| [B359](B359.md) | An address that was corrected for a letter is forgotten | fixed |
| [B370](B370.md) | Tests that a stall of some seconds fails | fixed |
| [B400](B400.md) | A saved head that cannot be synced stops a start | fixed |
| [B401](B401.md) | A restart drops blocks whose stretches are not sealed yet | fixed |
| [B402](B402.md) | On a long link a sequencer asks for the least chunk for good, and falls ever further behind | fixed |
| [B403](B403.md) | Authorities say `cut_off` while members vote past a worker that cannot call its sequencer | fixed |
| [B404](B404.md) | `status` believes workers that have not read their log | fixed |
| [B405](B405.md) | `status` says that nobody has opened, on the word of a replica that missed the close | fixed |
| [B406](B406.md) | The close is signed and never logged if the authorities have no worker in common | fixed |
| [B407](B407.md) | A running node does not mend its saved head or its leaves | fixed |
| [B408](B408.md) | Receipts can resume a little over 3 s after a quorum returns | fixed |
| [B409](B409.md) | `status` exits with 0 while the count is stuck behind a worker that has missed the close | fixed |
| [B410](B410.md) | Only a member's first lost change is seen and posted again | fixed |
| [B411](B411.md) | A lost addition is posted again for someone whose revoked code has voted | fixed |
| [B412](B412.md) | The same command does not post a lost change while its file of codes is there | fixed |
| [B413](B413.md) | Postal corrections in a file of codes are missed, or block a new code | fixed |
| [B414](B414.md) | Mails and letters double the name if the list has only surnames | fixed |
| [B415](B415.md) | The help desk refuses its own lists if ids begin with a plus | fixed |
| [B416](B416.md) | A lost addition is posted again though a later revocation can no longer be made | fixed |
| [B417](B417.md) | A member whose addition is held back is said to stand as before | fixed |
| [B418](B418.md) | An old list brings back a postal address that was dropped as outdated | fixed |
| [B430](B430.md) | The monitor passes a page that a header changes | fixed |
| [B431](B431.md) | A following mirror vouches for a copy that has lost files | fixed |
| [B432](B432.md) | One failed answer of a web host condemns a valid record | fixed |
| [B433](B433.md) | A mirror forgets a bundle that a failed update has filled | fixed |
| [B434](B434.md) | A damaged manifest or checkpoint in its own copy stops `mirror --follow` | fixed |
| [B500](B500.md) | A restore loses a revocation, and one person casts two ballots | fixed |
| [B501](B501.md) | A revoked code's ballot is taken for that of the newcomer who has its id | fixed |
| [B502](B502.md) | A sibling shows a signature on the close that its author has taken back | fixed |
| [B503](B503.md) | One stray 404 gives "The record is NOT valid" | fixed |
| [B504](B504.md) | `monitor --page` says DIFFERS of an untouched site | fixed |
| [B505](B505.md) | A code among right-to-left words shows its groups in another order | fixed |
| [B506](B506.md) | A template for `fil` or `es-419` is taken as English | fixed |
| [B507](B507.md) | A tab goes on showing her answers after she has cast in another | fixed |
| [B508](B508.md) | A second tab says that her ballot is saved, though only the first tab's is | fixed |
| [B509](B509.md) | A first arrival in the grace period gets a whole ballot | fixed |
| [B510](B510.md) | A damaged result in the site's copy is shown, and stored | fixed |
| [B511](B511.md) | A changed receipt is called a lost ballot, or blamed on its signatures | fixed |
| [B512](B512.md) | The result calls an authority that was dead "Not used" | fixed |
| [B513](B513.md) | A spreadsheet turns the options `10/12` and `007` into a date and 7 | fixed |
| [B514](B514.md) | One dead worker fills its siblings' disks | fixed |
| [B515](B515.md) | Slow disks nearly stop the board | fixed |
| [B516](B516.md) | A bad block across two tiles of a counter's leaves stops it at every start | fixed |
| [B517](B517.md) | Members ask three dead authorities for help before a live one | fixed |
| [B518](B518.md) | Behind a proxy, a killed authority holds members 5 s longer | fixed in version 3; versions 1 and 2 make no new ballots |
| [B530](B530.md) | On a long link she leaves live replicas just before they answer | fixed |
| [B555](B555.md) | A press of Cast just after Review is ignored with nothing shown | fixed |
| [B556](B556.md) | The terminal does not say that a closed board has lost her receipted ballot | fixed |
| [B560](B560.md) | After a change of id, `add` gives her a second code under the old one without its zeros | fixed |
| [B561](B561.md) | The code of a newcomer who gets her old id is addressed to her | fixed |
| [B562](B562.md) | After two changes of id, her first leads to someone else | fixed |
| [B563](B563.md) | After an outage at the deadline, members who came in time get no ballot | fixed |
| [B564](B564.md) | Two registrars can never finish a request whose spare a lost log had used | fixed |
| [B570](B570.md) | One code holds any number of opens while an authority is away | fixed, and never released |
| [B571](B571.md) | With many sections, a counter drops its shards' sums and the page shows no result | fixed, and never released |
| [B572](B572.md) | Authorities that reach no replica are said to stop casting | fixed |
| [B590](B590.md) | Sessions for large ballots can fill a server's heap | fixed |
| [B591](B591.md) | A short line holds quick readers for as long as slow ones have read | fixed |
| [B592](B592.md) | Three late authorities cost a full service 7% of its receipts | fixed |
| [B600](B600.md) | A replica that has lagged can wait over 10 s to ask again for a block | fixed |
| [B610](B610.md) | No sealer asks an added server for masks | fixed, and never released |
| [B650](B650.md) | A second request for a member silently replaces the first | fixed |
| [B651](B651.md) | A code that is being mailed is shown as perhaps unsent | fixed |
| [B652](B652.md) | An address edited in an older file of codes is mailed unnoticed | fixed |
| [B653](B653.md) | A locked register's index shows which words begin alike | fixed |
| [B660](B660.md) | `result.csv` gives a section's question the whole election's turnout | fixed, and never released |
| [B661](B661.md) | A server resumed from a snapshot can reuse a session if no peer remembers | fixed, but for one limit of any design |
| [B662](B662.md) | A stretch that only a damaged replica has can stop the board | fixed |
| [B670](B670.md) | A member who passes over slow sealers sleeps through the officer's close | fixed |
| [B671](B671.md) | Receipts fall when the servers are past capacity | open |
| [B680](B680.md) | A member with a saved ballot sleeps through the board's return | fixed |
| [B681](B681.md) | An officer's close refuses members who pressed Cast well before it | fixed |
| [B682](B682.md) | A drill counts a member's reading as a wait for the close | fixed |
| [B683](B683.md) | A drill's racer waits 3 s at each silent replica | fixed |
| [B690](B690.md) | After a snapshot, a member can repeat a step on her own connection | fixed |
| [B730](B730.md) | A ranking that is copied from a ballot paper counts as another | fixed |
| [B731](B731.md) | A withheld question's stand-in can be the real paper | fixed |
| [B732](B732.md) | Signing again with one more envelope publishes that paper | fixed |
| [B733](B733.md) | One false ballot every few seconds holds up the officer's close | fixed |
| [B740](B740.md) | A move between sections can leave a member with no code | fixed |
| [B741](B741.md) | A code is mailed to an address that has been corrected | fixed |
| [B742](B742.md) | The organiser's pages can make no preview and no letters from a common list | fixed |
| [B750](B750.md) | A late member whose house number has a column of its own is not seen to be on the roll | fixed, and never released |
| [B751](B751.md) | At starved servers a member could lose her turn again and again | fixed |
| [B752](B752.md) | A starting replica can be ready with less than the certified log | fixed |
| [B760](B760.md) | A board that was a second behind was sent ever more copies and verifications | fixed |
| [B765](B765.md) | A worker that is cut off from its siblings uses a close that was taken back | a limit remains |
| [B766](B766.md) | A registrar's backup that is as old as the restored copy loses a revocation | a limit remains |
| [B767](B767.md) | A worker whose disk is full cannot free its old batches | fixed |
| [B810](B810.md) | After a tie, a withheld question's stand-ins show the papers that made it | fixed |
| [B811](B811.md) | Three slow replicas more than triple the p99 of ordering | fixed |
| [B900](B900.md) | `roll issue` leaves members out of the register's index | fixed |
| [B901](B901.md) | A pending change of code hides a correction, and then undoes it | fixed |
| [B902](B902.md) | Approving a new name undoes a later correction of her address | fixed |
| [B903](B903.md) | A refused `--new-id` changes her id, and the mailer forgets her corrected address | fixed |
| [B904](B904.md) | After an interrupted `replace`, `roll add` with her id overwrites her | fixed |
| [B905](B905.md) | "Another person" at the desk waives every guard | fixed |
| [B906](B906.md) | Correcting a bounced address erases her only code | fixed |
| [B907](B907.md) | `roll replace --list` goes on revoking codes after the deadline | fixed |
| [B908](B908.md) | "Send my code again" revokes her code when the mail is deferred, and does not say so | fixed |
| [B909](B909.md) | A locale that is not installed destroys accents in arguments | fixed |
| [B910](B910.md) | "Leboeuf" does not find "Lebœuf" | fixed |
| [B911](B911.md) | `roll backup` destroys another election's register, and zeroes a backup behind a link | fixed |
| [B912](B912.md) | The portal accepts an address that its provider calls unverified | fixed |
| [B913](B913.md) | A locale that is not installed takes the letters out of a typed passphrase | fixed |
| [B914](B914.md) | With a damaged spare, `roll replace` revokes her code before it notices | fixed |
| [B915](B915.md) | A restore finishes a member's change of code, and no step names her | fixed |
| [B916](B916.md) | Nobody can sign in if the portal sends the id as a list of one | fixed |
| [B917](B917.md) | "Go to my ballot" revokes her code and does nothing, if the site redirects | fixed |
| [B918](B918.md) | With two registrars, a refused move bars her from any new code | fixed |
| [B919](B919.md) | Members can be mailed twice, and `mail.sent` ruined | fixed |
| [B920](B920.md) | `roll waiting` into a pager blocks every other command of the registrar | fixed |
| [B921](B921.md) | With a `noexec` temporary folder the registrar's file cannot be opened | fixed |
| [B922](B922.md) | On a restored file the desk says "Taken off the roll" of a member who has a newer code | fixed |
| [B923](B923.md) | The organiser's reminder misses late members and those with a new code | fixed |
| [B924](B924.md) | A full old mailbox blocks her new address at the desk | fixed |
| [B925](B925.md) | A Windows line break in her address blocks a move at the desk | fixed |
| [B926](B926.md) | After a kill, a sent code stays in the register, and the desk's log in a side file | fixed |
| [B927](B927.md) | One person gets two codes under a new id and other details | fixed |
| [B928](B928.md) | Losing the registrar's disk loses all that it confirmed since the last backup | fixed |
| [B929](B929.md) | Correcting "Last name" does not change her name | fixed |
| [B930](B930.md) | The printed result gives every section the whole election's abstentions | fixed |
| [B931](B931.md) | A mirror undoes a paper recount, and one that follows never gets it | fixed |
| [B932](B932.md) | A broken download makes an audit call right paper counts wrong | fixed |
| [B933](B933.md) | The monitor passes a site whose record is a fork | fixed |
| [B934](B934.md) | A monitor that cannot write its evidence exits with 0, and forgets the other head | fixed |
| [B935](B935.md) | The browser prints a number on each ballot paper that names its member | fixed |
| [B936](B936.md) | A member who is counted in public is not told on her ballot paper | fixed |
| [B937](B937.md) | A new code voids an envelope that she has posted | fixed |
| [B950](B950.md) | With the same server down at every authority, half the members found no other in time | fixed |
| [B951](B951.md) | Commands took the board for dead when its first workers were silent | fixed |
| [B952](B952.md) | Workers that were switched off could stop a board with a quorum | fixed |
| [B953](B953.md) | A worker with silent siblings hardly caught up | fixed |
| [B954](B954.md) | Large ballots that waited could end an authority for lack of memory | fixed |
| [B955](B955.md) | After a network outage at the deadline, a member who came in time was called late | fixed |
| [B965](B965.md) | In an outage that it sees, `close` refuses members who have pressed Cast | fixed |
| [B966](B966.md) | Ctrl-C does not stop a silent `close` | fixed |
| [B967](B967.md) | `extend` and `notice` report only a disk error, though their change has taken effect | fixed |
| [B968](B968.md) | `restore` takes a stale list, and a revoked code votes | fixed |
| [B969](B969.md) | An interrupted revocation past a cap blocks the restore | fixed |
| [B970](B970.md) | A signer whose machine is rebuilt closes the election at the old time | fixed |
| [B971](B971.md) | `extend`, run as root with umask 027, keeps the election from closing | fixed |
| [B972](B972.md) | Authorities that restart before the board forget a logged extension | fixed |
| [B973](B973.md) | `extend` promises a corrected time that can never be the deadline | fixed |
| [B974](B974.md) | `node --backup` makes no backup once the party has joined | fixed |
| [B975](B975.md) | `status` calls healthy nodes of 0.5.0 down | fixed |
| [B976](B976.md) | A confirmed revocation is lost, though someone still knows of it | fixed |
| [B977](B977.md) | Servers that are switched off make every close take five minutes | fixed |
| [B980](B980.md) | An offline member is sent away while her ballot can still count | fixed |
| [B981](B981.md) | After a lost session in the device check, her ballot is never hidden | fixed |
| [B982](B982.md) | Firefox writes her ranks, her scores and a typed code to its disk | fixed |
| [B983](B983.md) | The receipt page misses a logged extension | fixed |
| [B984](B984.md) | The second device keeps her tested answers in its history | fixed |
| [B985](B985.md) | A replica that is cut off gives an old extension as the latest | fixed |
| [B990](B990.md) | Two tests could wait for ever | fixed |
| [B991](B991.md) | `status` passes a board that restarted short of its first block | fixed |
| [B992](B992.md) | After a refused member list, the corrected one loses its weights and sections | fixed |
| [B993](B993.md) | Beginning from an earlier election file removes her weights and sections | fixed |
| [B994](B994.md) | Back and Save deletes another question | fixed |
| [B995](B995.md) | A workbook's number format changes a weight | fixed |
| [B1000](B1000.md) | A crowd outside costs full servers up to 9% of their receipts | fixed |
| [B1010](B1010.md) | Where sections are states, a new address in the same state is refused | fixed |
| [B1011](B1011.md) | "Send my code again" sends nothing if a phone has curled the apostrophe in her address | fixed |
| [B1012](B1012.md) | A register that is put back from a disk's snapshot can print a new code twice | fixed |
| [B1013](B1013.md) | Anyone can use up a member's three links a day | fixed |
| [B1014](B1014.md) | `mail send` exits 0 though a corrected member has had nothing | fixed |
| [B1015](B1015.md) | A stopped mailing lists only some of those whom it did not reach | fixed |
| [B1016](B1016.md) | `keys passphrase` and `roll backup`, run as root, lock the files' owner out | fixed |
| [B1017](B1017.md) | After a new passphrase, an old copy of the register can replace a newer backup | fixed |
| [B1040](B1040.md) | Revoking nine of the ten members who hide an answer needs nobody's consent | fixed |
| [B1041](B1041.md) | With paper, the status page takes a result back, and words it wrongly | fixed |
| [B1042](B1042.md) | The status page shows paper counts and groups that no ballots could give | fixed |
| [B1043](B1043.md) | Spoilt papers are in no result, so its figures do not add up | fixed |
| [B1044](B1044.md) | Without the paper officer's one key there is no result | fixed |
| [B1045](B1045.md) | Small faults in what is printed and verified | fixed |
| [B1046](B1046.md) | The paper officer can add an envelope for any member who did not vote | fixed |
| [B1047](B1047.md) | A clerk cannot cancel a stolen letter's envelope | fixed |
| [B1048](B1048.md) | After signing, her newer envelope is taken, and the two counts show her paper | fixed |
| [B1049](B1049.md) | A moved member's envelope fills a minimum, though her paper hides nobody | fixed |
| [B1050](B1050.md) | An upgrade counts envelopes that the release had cancelled, and refuses a recount | fixed |
| [B1060](B1060.md) | On a slow uplink, copies of a large ballot crowd each other out | fixed |
| [B1061](B1061.md) | `status` can pass a stuck board, and sound replicas blame the network for a slow disk | fixed |
| [B1062](B1062.md) | A member who has waited long can spend over half a minute on three dead authorities | fixed where there are lights; the rest is B2220 |
| [B1063](B1063.md) | A lying sealer can put three of a chosen member's shares in escrow | fixed |
| [B1064](B1064.md) | A block that is damaged in every journal needs a restore, and key files are not checked for rot | fixed |
| [B1065](B1065.md) | While a counter searches for large totals, it names authorities that have opened as awaited | fixed |
| [B1066](B1066.md) | A board that is several seconds behind is still asked for the same work again | fixed |
| [B1080](B1080.md) | A restore completes an interrupted change of code, and no step names the member | fixed |
| [B1100](B1100.md) | Changing her answers makes the checker fail an honest device | fixed |
| [B1101](B1101.md) | The checker takes a typo in her seven characters | fixed |
| [B1102](B1102.md) | In the device check, one slip casts answers that she made up for a test | fixed |
| [B1103](B1103.md) | The checker never learns of the close | fixed |
| [B1104](B1104.md) | A ranking's error can be off the screen | fixed |
| [B1105](B1105.md) | With a code whose amendment was lost, `vote` blames a slow board for ever | fixed |
| [B1106](B1106.md) | On a full disk `vote` reports only a failure, though her ballot counts | fixed |
| [B1107](B1107.md) | After the result, with the nodes off, `vote` offers a ballot and keeps waiting | fixed |
| [B1108](B1108.md) | Firefox waits a minute on connections that were dropped in silence | fixed |
| [B1109](B1109.md) | In an election of version 2 a member's fourth ballot leaks, and in version 1 her second | partly fixed |
| [B1120](B1120.md) | A region in capitals becomes a second section | fixed |
| [B1121](B1121.md) | After a corrected list, the set-up page shows the old election id | fixed |
| [B1122](B1122.md) | The desk's log says "Done" of steps that failed | fixed |
| [B1123](B1123.md) | A double click at the desk says "Nothing was done" | fixed |
| [B1124](B1124.md) | A remembered encoding garbles a later list | fixed |
| [B1125](B1125.md) | The limit of 1,024 bits is applied to all sections together | fixed |
| [B1126](B1126.md) | Typing into a form for 31 minutes loses all of it | fixed |
| [B1127](B1127.md) | Ordinary member lists are refused, or blamed for the wrong cause | fixed |
| [B1128](B1128.md) | Some of the desk's pages are stale, or lead nowhere | fixed |
| [B1200](B1200.md) | With no backup that knows of them, a snapshot loses corrections and can print a code twice | fixed |
| [B1201](B1201.md) | With the board silent, a letter with a replaced code goes to her old address | fixed |
| [B1202](B1202.md) | One garbled heading in the member list stops every change at the desk | fixed |
| [B1203](B1203.md) | A release that is unpacked over another runs a mixture of both | fixed |
| [B1204](B1204.md) | Defining an election again drops the registrar's passphrase | fixed |
| [B1205](B1205.md) | `roll add --another-person` waives every guard | fixed |
| [B1206](B1206.md) | A change that the board logs after the deadline is reported as a success | fixed |
| [B1207](B1207.md) | `roll export` takes a board that is slow to connect for a stopped one | fixed |
| [B1208](B1208.md) | Five small faults of the desk, the backup and the mailer | fixed |
| [B1209](B1209.md) | With mail down the portal revokes her code, and forgets that the new one was not mailed | fixed |
| [B1210](B1210.md) | A backup that is kept level can lose corrections, erase spares, or take a trial's changes | fixed |
| [B1211](B1211.md) | Two registrars can end with different ids for one member | fixed |
| [B1240](B1240.md) | A mirror whose own paper counts are damaged takes older ones | fixed |
| [B1241](B1241.md) | With a node off, a result with paper cannot be published | fixed |
| [B1242](B1242.md) | The count sheet and the list of envelopes are refused as spreadsheets save them | fixed |
| [B1243](B1243.md) | The search for a Schulze question's stand-ins may give up | fixed |
| [B1244](B1244.md) | An election of version 1 of paper voting keeps two faults | open |
| [B1245](B1245.md) | With a full disk, the monitor stops at a changed page and does not report it | fixed |
| [B1246](B1246.md) | A mirror cannot mend its own manifest | fixed |
| [B1270](B1270.md) | A batch's upload counts against its time-out, so a short burst jams the links between replicas | fixed |
| [B1271](B1271.md) | Two lying authorities can put enough of a chosen member's shares in escrow | fixed |
| [B1300](B1300.md) | A board that begins again, with no node that remembers, does not ask the registrar | fixed |
| [B1301](B1301.md) | One liar, or a flood, holds the officer's close for its whole wait | a limit |
| [B1302](B1302.md) | An old hold, or a slow clock, lets a counter close before the time that its operator signed | fixed |
| [B1303](B1303.md) | `node INVITATION` waits for ever on a rebuilt machine | fixed |
| [B1304](B1304.md) | `roll export --revoked` misses her newer code, and her lost one goes to another member | fixed |
| [B1305](B1305.md) | Root's codes and keys are given to the owner of the folder | fixed |
| [B1330](B1330.md) | The next member's Leave stopped the sending of the last one's ballot | fixed |
| [B1331](B1331.md) | Silence and her own clock hid a ballot that she could still cast | fixed |
| [B1332](B1332.md) | The checker took a square's text that was pasted short | fixed |
| [B1333](B1333.md) | A code with dots and a typo was said to have 47 letters | fixed |
| [B1334](B1334.md) | `receipt check` checked only the first of two receipts | fixed |
| [B1335](B1335.md) | Authorities that had not heard of an extension sent her away | fixed |
| [B1336](B1336.md) | Firefox saved a picture of her answers | fixed |
| [B1360](B1360.md) | An unquoted `1,200` is read as the weight 1 | fixed |
| [B1361](B1361.md) | A member who came in time was called late, if only new connections failed | fixed |
| [B1362](B1362.md) | A late member's `% Shares` becomes her weight | fixed |
| [B1363](B1363.md) | After Back, the desk says "Saved" and does nothing | fixed |
| [B1364](B1364.md) | With a passphrase, `roll backup` refuses its own backup | fixed |
| [B1365](B1365.md) | On an old copy, a new street lifts the guard on her stolen mailbox | fixed |
| [B1366](B1366.md) | A code that the portal has shown stays in the register | fixed |
| [B1380](B1380.md) | With many sections every counter ran out of memory, and there was no result | fixed |
| [B1381](B1381.md) | The alerts about the line stayed silent while it stood still | fixed |
| [B1382](B1382.md) | No alert told of a disk that is nearly full, or slow | fixed |
| [B1420](B1420.md) | Firefox saves a picture of the voting page if it is pinned | fixed |
| [B1421](B1421.md) | The receipt page checks only the first of several receipts | fixed |
| [B1422](B1422.md) | `status` exits with 0 though a replica runs an old release | fixed |
| [B1423](B1423.md) | A list that is copied into the folder is read with the last upload's encoding | fixed |
| [B1424](B1424.md) | Overview counts a failed mail after its member was reached | fixed |
| [B1425](B1425.md) | The file of a signed election with two like sections is refused | fixed |
| [B1426](B1426.md) | A register from a snapshot knows only its backup's earlier name | fixed |
| [B1427](B1427.md) | With the board and a registrar's file lost, a replacement is not put back | fixed |
| [B1428](B1428.md) | Root's backup into its own folder ends the registrar's | fixed |
| [B1429](B1429.md) | With the board and the registrar's file lost, a lost new code can go to another member | fixed |
| [B1430](B1430.md) | A longer burst of casts still jams slow links between replicas | fixed |
| [B1431](B1431.md) | A lying device escapes a test if she is talked into "yes" | fixed |
| [B1500](B1500.md) | A dead peer's unfinished bodies are kept for five minutes | fixed |
| [B1501](B1501.md) | Liars with several workers can take every verifier's place | fixed |
| [B1502](B1502.md) | One replica can fill the queue of reads that all replicas share | fixed |
| [B1503](B1503.md) | After a pause, a server can divide by zero as it quotes a wait | fixed |
| [B1520](B1520.md) | Reloading hastens the tries of a member who waits for her receipt | fixed |
| [B1521](B1521.md) | `status` blames the count when only the board is off | fixed |
| [B1540](B1540.md) | With the board, the register and its latest backup all lost, a lost code can still go to a second member | fixed |
| [B1541](B1541.md) | A refused move leaves her new street with her old state | fixed |
| [B1542](B1542.md) | A replacement that is logged just after the deadline leaves her no code that can vote | a limit remains |
| [B1543](B1543.md) | Changes are confirmed though the backup is out of reach | fixed |
| [B1544](B1544.md) | A backup's disk that hangs blocks every command of the registrar | fixed |
| [B1545](B1545.md) | After a migration, a member's id says that she has no code, but her first one votes | fixed |
| [B1546](B1546.md) | After a migration, her first code is mailed to an address that was corrected | fixed |
| [B1547](B1547.md) | An interrupted second addition can be neither finished nor revoked | fixed |
| [B1548](B1548.md) | A restore puts back an addition that was withdrawn | fixed |
| [B1549](B1549.md) | After one `roll replace --list`, a restore is refused even with her newest file | fixed |
| [B1550](B1550.md) | A restore is refused if a node saw an amendment that no list has exactly | fixed |
| [B1551](B1551.md) | Faults in the fixes of the register's backup and of lost changes | fixed |
| [B1570](B1570.md) | `check-device` blames the device for a revoked code | fixed |
| [B1571](B1571.md) | "Stay" at the browser's prompt leaves a spinner | fixed |
| [B1572](B1572.md) | With storage blocked, a scanned square never reaches the checker | fixed |
| [B1573](B1573.md) | Firefox's Ctrl+Tab saves a picture of her answers | fixed |
| [B1574](B1574.md) | Ctrl+Tab saves a picture where Firefox gives the page no service worker | open |
| [B1575](B1575.md) | With storage blocked, a reload makes a member who came in time late | fixed |
| [B1576](B1576.md) | `check-device` passes over a link that comes out of turn | fixed |
| [B1577](B1577.md) | The checker fails the honest device that she was told to move to | fixed |
| [B1600](B1600.md) | In rows of one length, an unquoted `1,200` is read as the weight 1 | fixed |
| [B1601](B1601.md) | One clerk's unsaved form is shown to whoever signs in next | fixed |
| [B1602](B1602.md) | In version 1 of paper voting the desk cannot cancel a letter | fixed |
| [B1603](B1603.md) | The desk's staff and log are in no backup | fixed |
| [B1604](B1604.md) | The portal turns away a member whose mailbox is full | fixed |
| [B1605](B1605.md) | A connection that breaks during the login ends the mailing | fixed |
| [B1606](B1606.md) | With a spent mail quota, her address changes with no warning to the old one | fixed |
| [B1607](B1607.md) | Paper counts that the user may not read are taken for none | fixed |
| [B1608](B1608.md) | After an edit of election.toml in the folder, the desk still calls it signed | fixed |
| [B1630](B1630.md) | `confirm` and `start-late` do not say that an unanswered word may have been taken | fixed |
| [B1631](B1631.md) | Anyone can undo `extend --withdraw`, and keep the election from closing | fixed, and never released |
| [B1522](B1522.md) | Three lying authorities can flood an honest one until its slots go into escrow | fixed |
| [B1523](B1523.md) | A lying helper can spoil her session with a mask that she did not ask for | fixed |
| [B1609](B1609.md) | With many ties at a large weight, `paper sign` searches for minutes | fixed |
| [B1610](B1610.md) | Many ties at large weights with no common factor keep `paper sign` searching | fixed |
| [B1611](B1611.md) | After a snapshot, a clerk who was removed since can sign in again | fixed |
| [B1632](B1632.md) | Beside a busy desk, `roll replace` fails with "Resource deadlock avoided" | fixed, and never released |
| [B1633](B1633.md) | After a refused move, any later `--move` repeats it | fixed |
| [B1634](B1634.md) | Beside a busy desk, a command says that the board has lost a change | fixed, and never released |
| [B1635](B1635.md) | In Firefox, "Change my answers" can drop her answers and her code | fixed |
| [B1700](B1700.md) | On a restored board, planning a long list stops every other command | fixed |
| [B1701](B1701.md) | A late member whom an old copy lacks cannot be revoked | fixed |
| [B1702](B1702.md) | A replacement that an export makes again never cancels letters | fixed |
| [B1703](B1703.md) | A restore is refused if a node has the head of a lost amendment, and nobody has the amendment | fixed |
| [B1704](B1704.md) | With the backup out of reach, `lookup` and `waiting` fail, and the desk blames the board | fixed |
| [B1705](B1705.md) | With two registrars, a member whom only one file's migration renamed cannot be revoked | fixed |
| [B1706](B1706.md) | With two registrars, a list of revocations that withdraws an addition is refused whole | fixed |
| [B1707](B1707.md) | A list that was exported with no counter in reach leaves a revoked code good | fixed |
| [B1708](B1708.md) | A restore gets no entries from counters that have moved | fixed |
| [B1709](B1709.md) | An export does not stop for a named member who was added again | fixed |
| [B1710](B1710.md) | A counter serves its rotten last entries, though it has a whole copy | fixed |
| [B1711](B1711.md) | A new backup says nothing if the earlier one's disk is not mounted | fixed |
| [B1720](B1720.md) | After a reload, the voting page leads her into a failed check | fixed |
| [B1721](B1721.md) | One lost request fails the test of an honest device | fixed |
| [B1722](B1722.md) | Back from the status page warns her about changing her answers | fixed |
| [B1723](B1723.md) | Firefox refuses a node's own certificate once it has seen another's | fixed |
| [B1724](B1724.md) | An honest device fails the check if the session of a scanned square is lost | open |
| [B1740](B1740.md) | The Overview says nothing while the backup is out of reach | fixed |
| [B1741](B1741.md) | A portal's answer with no ID token gives a bare error | fixed |
| [B1742](B1742.md) | Exim's spent quota counts as her dead mailbox | fixed |
| [B1743](B1743.md) | The search for a Schulze question's stand-ins has no useful bound on its time | open |
| [B1744](B1744.md) | Once the desk has made the codes, a late replica cannot get the election | fixed |
| [B1745](B1745.md) | A sound list is refused if it has the very bytes of one with a split weight | a limit |
| [B1746](B1746.md) | A snapshot undoes a removal of staff that no backup in reach has | a limit |
| [B1747](B1747.md) | With the backup on a share that has no private modes, nobody can sign in | fixed |
| [B1760](B1760.md) | `status --all-up` exits with 0 while a shard is down | fixed |
| [B1761](B1761.md) | A mention of a receipt's first line counts as a damaged receipt | fixed |
| [B1780](B1780.md) | The desk's benchmark cannot sign its clerks in | fixed |
| [B1781](B1781.md) | On slow links, a starting worker never copies many unordered batches | fixed |
| [B1782](B1782.md) | On slow links, a worker never gets the ballots of the last bundle | fixed |
| [B1790](B1790.md) | After a migration, a newcomer who gets her id is mailed her first code | fixed |
| [B1791](B1791.md) | A second export keeps a spare that the log has given to another, and a revoked code votes | fixed |
| [B1792](B1792.md) | On full links, a board that has crashed takes over a minute to give its receipts | fixed |
| [B1793](B1793.md) | A drill times a repeated hello as one that connects, and fails a test on a busy machine | fixed |
| [B2000](B2000.md) | The copy of the secret that the manual asked for gives every member's code | fixed |
| [B2010](B2010.md) | `roll backup` replaces a backup that has other changes | fixed |
| [B2011](B2011.md) | A code that only the board knows of cannot be revoked | fixed |
| [B2040](B2040.md) | The desk deletes the only copy of codes that were never sent | fixed |
| [B2041](B2041.md) | Reminders go to members with no code, and a second one goes to nobody | fixed |
| [B2042](B2042.md) | The desk's log is untrue | fixed |
| [B2043](B2043.md) | A late member breaks the page of codes | fixed |
| [B2044](B2044.md) | Another mark in her name gets one person two codes | fixed |
| [B2045](B2045.md) | The organiser's pages miss what has changed since the codes were made | fixed |
| [B2046](B2046.md) | Behind a proxy that ends TLS, the desk refuses every form | fixed |
| [B2047](B2047.md) | The desk cannot start while the portal is down, and a second tab spoils a sign-in | fixed |
| [B2048](B2048.md) | The portal takes another client's token, and fails with usual providers | fixed |
| [B2049](B2049.md) | One name's tries count for another | fixed |
| [B2050](B2050.md) | A quota that ends with the desk's notice leaves one member without a code | open |
| [B2051](B2051.md) | Mail and the desk leave an old election's files unreadable for 0.6.0 | fixed |
| [B2052](B2052.md) | A name with ue for ü, or with two marks or spaces left out, gets a second code | fixed |
| [B2053](B2053.md) | A name that differs by more than its spelling, at a new address, gets a second code | fixed |
| [B2054](B2054.md) | A server that calls every mailbox full changes an address unannounced | fixed |
| [B2055](B2055.md) | A correction gives a member another member's address with no doubt | fixed |
| [B2070](B2070.md) | The sender's full mailbox or spent quota changes an address unannounced, or revokes a code | fixed |
| [B2071](B2071.md) | A fault in the sender's domain is blamed on every member | fixed |
| [B2072](B2072.md) | A TLS port given as smtp:// hangs in silence | fixed |
| [B2073](B2073.md) | The result claims secrecy, and shows a vote | fixed |
| [B2074](B2074.md) | A printed page of the result does not say whose figures it holds | fixed |
| [B2075](B2075.md) | A healthy board pages its operator at usual scrape intervals | fixed |
| [B2076](B2076.md) | The monitor trips a host's rate limit, and reports a changed page | fixed |
| [B2077](B2077.md) | `election new --like` fails for a run-off in one region | fixed |
| [B2078](B2078.md) | The count sheet refuses a title row and `sep=` | fixed |
| [B2090](B2090.md) | A member who has voted is shown an empty ballot | fixed |
| [B2091](B2091.md) | Back online, she waits out a gap and misses the deadline | fixed |
| [B2092](B2092.md) | Another link drops a ballot that is being cast | fixed |
| [B2093](B2093.md) | Continue takes away a test's key, and an honest device fails | fixed |
| [B2094](B2094.md) | Two seconds offline at Cast fail an honest device | fixed |
| [B2095](B2095.md) | With three of seven authorities down, she is told that no ballot can be cast | fixed |
| [B2096](B2096.md) | The idle lock ends a wait for the servers | fixed |
| [B2097](B2097.md) | Leave and a change of language lose her place | fixed |
| [B2098](B2098.md) | Five of the page's messages mislead | fixed |
| [B2099](B2099.md) | The page's test of the line fails on a busy machine | fixed |
| [B2100](B2100.md) | The site's page is silent on figures that the report marks | fixed |
| [B2101](B2101.md) | Another link drops answers that are not yet cast | fixed |
| [B2102](B2102.md) | The report calls the whole a part, and a part the whole | fixed |
| [B2103](B2103.md) | A failed test says twice that the device is offline | fixed |
| [B2120](B2120.md) | Sites that freeze in turn hold up every other site's members | fixed |
| [B2140](B2140.md) | Ballots that are echoed on new connections go on being spread twice | fixed |
| [B2200](B2200.md) | A flood that has not spent its credit counts as a line of members | fixed |
| [B2201](B2201.md) | Status and the alerts miss the wait at home, and a line that stands still | fixed |
| [B2202](B2202.md) | After the close, a member who has voted is told only that voting has closed | fixed |
| [B2220](B2220.md) | With no lights, silent servers cost her many seconds each | open |
| [B2221](B2221.md) | Two lost requests at Cast show a second mark, and fail an honest device | fixed |
| [B2222](B2222.md) | In a backlog she waits ten seconds for a server that has stopped | fixed |
| [B2223](B2223.md) | Three authorities with late masks cost a full service 40% of its receipts | fixed |
| [B2240](B2240.md) | At a peak, a look-up that misses is never made again | fixed |
| [B2260](B2260.md) | With a site dead, the tally waits 30 s for nodes that have long been silent | fixed |
| [B2280](B2280.md) | One replica that trickles its answers prolongs a worker's outage | fixed |
| [B2281](B2281.md) | A worker with a slow, busy disk says that it hangs | fixed |
| [B2400](B2400.md) | `status` counts the same nodes twice | fixed |
| [B2401](B2401.md) | The default standing rule agrees to nothing | fixed |
| [B2380](B2380.md) | A load generator that falls behind never recovers, and loses its lean voters | fixed |
| [B2381](B2381.md) | A generator with no file left is reported to use more cores than its machine has | fixed |
| [B2390](B2390.md) | An authority that lists a multiple of another's key is told that one's hidden seed | fixed |
| [B2391](B2391.md) | A forged stretch gets any ballot vouched for | fixed |
| [B2392](B2392.md) | Posts stay with workers that answer pings and drop ballots | fixed |
| [B2402](B2402.md) | `host status` gives a close that has been moved | fixed |
| [B2420](B2420.md) | Authorities that greet her and ignore her post keep her from the replicas | fixed |
| [B2421](B2421.md) | A worker in a process of its own never goes on duty | fixed |
| [B2640](B2640.md) | `status` and the desk say that all is well, one failure from a stop or with no browser let in | fixed |
| [B2641](B2641.md) | Nobody can list who voted once the nodes are off | fixed |
| [B2642](B2642.md) | A status page waits for its slowest node, and shows the first deadline meanwhile | fixed |
| [B2520](B2520.md) | With three sites down, members herded from server to server | fixed |
| [B2521](B2521.md) | A server that was back called nobody for up to 15 s | fixed |
| [B2522](B2522.md) | On a starved machine, a drill's members took their own delay for the servers' silence | fixed |
| [B2523](B2523.md) | Ten seconds after the close, servers told members of it at a sixth of their rate | fixed |
| [B2540](B2540.md) | An overloaded replica floods itself with copies | fixed |
| [B2541](B2541.md) | Posts go to a dead replica's untried workers | fixed |
| [B2600](B2600.md) | An organiser keeps a host's secrets alive without end, and outside her quota | fixed |
| [B2601](B2601.md) | A stranger wakes every hosted vote, and votes that wake together starve each other | fixed |
| [B2680](B2680.md) | The desk lists an extended vote as over, and gives confusing advice during an outage | fixed |
| [B2681](B2681.md) | A desk that has just started records an outage that did not happen | fixed |
| [B2682](B2682.md) | The scrutineer's report doubles the wait that an outage caused | fixed |
| [B2683](B2683.md) | A rehearsal blames the nodes for the desk's own slow start | fixed |
| [B2700](B2700.md) | Hosts erase the only keys that can count receipted ballots | fixed |
| [B2701](B2701.md) | An authority that missed the set-up's last step erases keys that a count may need | fixed |
| [B2702](B2702.md) | One host's refusal makes the organiser withdraw a signed vote | fixed |
| [B2760](B2760.md) | A network that closes during a task leaves its sockets open | fixed |
| [B2740](B2740.md) | A crowd at starved authorities clears more slowly than on 0.6.0 | open |
| [B2761](B2761.md) | On full links, a board that has crashed can fail to order anything more | fixed |
| [B2830](B2830.md) | A load generator whose real voters outrun its CPU collapses | fixed |
| [B2860](B2860.md) | The control room says that nobody is waiting, in the middle of a crowd | fixed |
| [B2861](B2861.md) | The desk says that voting has closed while the officer can still extend it | fixed |
| [B2810](B2810.md) | A node runs at half speed while ZGC first fills its heap | fixed |
| [B2820](B2820.md) | Servers with slack asked every reader for a hello at the peak | fixed |
| [B2821](B2821.md) | A slow authority that only some sealers excused sent a crowd to helpers | fixed |
| [B2880](B2880.md) | A drill counts a node as crashed if its full disk stops it just after the fault | fixed |
| [B2900](B2900.md) | A replica that once beat for ever gets no head on a quiet log | fixed |
| [B2920](B2920.md) | A drill's host can deadlock while it pauses or kills a node | fixed |
| [B2940](B2940.md) | A restore waits twice for each answer of a node that it may go without | fixed |
| [B2960](B2960.md) | The scrutineer's report calls a forecast the longest wait, and leaves outages out of it | fixed as far as servers can know; the rest is a limit |
| [B2961](B2961.md) | A server's longest wait counts the same seconds at home and in its line | fixed |
| [B3010](B3010.md) | An authority that reaches no board says that it is ready for its first 3 s | open |
| [B3020](B3020.md) | Status says that the others hear an authority which answers none of them | fixed |
| [B3030](B3030.md) | A worker that has just started can refuse entries that it holds | fixed |
