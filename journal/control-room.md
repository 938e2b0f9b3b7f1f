# A control room, and a report that answers a challenge

## The problem

A model tried 0.6.0 as a federation would. On the final evening the officer saw "Working" for each node, even with three of seven authorities off. She saw no rate, wait or line.
An extension took four operators at four shells, with a time read over the telephone. Voting was stopped for 24 s, and the result did not mention it. With the nodes off, nobody could list who had voted.
Courts void elections over members who were shut out, so these matter more than the last tenth of a second.

## One owner

`status`, the desk and the alerts each judged for themselves. `Outlook` is now part of `ClusterStatus`, and comes from the rules that already gave the problems.

| for the alerts | |
|---|---|
| Count silent peers in each node's metrics, and write the margin in PromQL | A second copy of the rule, which sees only one operator's nodes |
| **`status --metrics` keeps watching, and serves the outlook** | One more process to run. Chosen |

Exit status 3 is new, and can break a script that took 0 for "voting goes on". Status 1 would have made a running election look stopped.

## Never waiting for a node

The desk ran the whole probe every 5 s. One silent node held it for 8 s or more, and it sent a board probe through every worker.

| option | |
|---|---|
| Judge from the lights alone | They have no replica, no count of those waiting and no CPU. `desk serve` has no gatherer, and a desk of many runs one only while members read |
| A second, streaming judge | Two owners again |
| **The same judge, over a network that answers from its last reply and asks again behind that** | Chosen. It is 60 lines. A request that is open for 3 s counts as silence. One probe a second goes through the board |

So the page reads each server's `/line`, which has the light's figures and more, over a pinned connection. It does not read the lights themselves.
[Performance](../docs/performance.md#the-control-room) has the costs.

## When the line will be gone

A light's wait is that of the member being served. In a crowd of three times capacity it grows by 2/3 s in a second, and a newcomer waits three times as long. `status` had quoted the smaller figure.
Each server now reports that growth, so a single look can forecast too. The forecast is arithmetic on one figure, and has not been scored against a drill.

## Whether browsers get in

A node could report that it has no certificate. That would miss an untrusted issuer, and a proxy that shows another. So the check is a real handshake, by Java's trust store.
A handshake waits in the members' line, so a time-out is no verdict.

## Who signs

The first plan was the officer's key. But an election has one only if it allows an early close, which the desk's form does not by default. Every desk has the registrar's key, and the roll proves it.
It gives her no new power: a note binds nobody.

The report signs its own bytes, and carries its figures. The checker makes the page again from them, so an office cannot print one result above another's figures.

## The trial

Ten hosts ran 7 authorities and 10 replicas. They shared three cores of a busy machine with the desk, Chromium and the crowd, and had only the quick compiler. A script pressed the buttons, and operators approved by command.
1,350 members came at 30 a second, and were served at 10 a second. This is one run.

| step | measured | aim |
|---|---|---|
| One site killed and two frozen, until the page names all three | 2.0 s | 10 s |
| From her request until the page says "extended" | 53 s, mostly four commands starting on full cores | 2 min |
| From her notice until an open voting page shows it | 11 s | |
| A fourth site frozen, until "Members cannot vote" | 5.0 s | 10 s |
| That outage, by the script and by the report | 09:21:15 to :36, and 09:21:18 to :40 | |
| Ballots by the crowd, the report and the list of who voted | 1,410 each | |

It found these, which were then changed:

- The page said "Members can vote" above "0 of 7 working", and told her to ring everyone. Nodes that only waited for a stalled board were counted as failed.
- The report listed eight "outages" of 2 to 4 s, which were the starved board's stalls. Those under 5 s are now only counted.
- The wait stayed at 20 s with nobody voting, since servers quote their last receipts' time. It now counts only while the log grows.

The report's longest wait was 113 s, where the crowd's p99 was 94 s. It added two estimates that overlap in an outage, which was [B2682](bugs/B2682.md).
A first try had a rehearsal beside the real vote. Two awake votes filled the three cores, and it got no ballot through before the opening stopped it.

## A trial with a crowd

A model that wrote none of this used the unpacked Debian package, and pressed every button in Chromium, the operators' too. Seven hosts ran 5 authorities and 7 replicas, so two sites could fail.
They shared three cores with the desk, the browser and the crowd, whose members each had Java's client and her own connections. One vote of 12,000 members met three crowds, once each.

| crowd | the hosts had | came, a second | faults | longest wait: the crowd's record | by [0.7.0's report](#the-reports-waits) |
|---|---|---|---|---|---|
| 800, at cold hosts | two cores | 60 | none | 38 s | 18 s |
| 5,400 | two cores | 135, but up to 25 s late | One site killed and one frozen. Later a third was frozen for 25 s | 59 s | 58 s |
| 5,699 | one core | 150 | One site dead, and one frozen 2 s into the crowd | 56 s | 68 s |

In the third, the hosts served 37 a second while members came, and 62 until the last had gone. So that crowd was 2.4 to 4 times capacity. In the second, the generator was the bottleneck until the outage.

| step | measured | aim |
|---|---|---|
| Until the page names the failed sites, read every 2 s | 4.8 s in the second crowd, and 4.2 s in the third | 10 s |
| From the third crowd's start until the page shows a line | 20 s, though it said "One more failure stops the election" after 6 s | 10 s, so **missed** |
| From the third site's freezing until "Members cannot vote" | 7.3 s | 10 s |
| From her request until "extended", in the third crowd | 20 s | 2 min |
| From her notice until an open voting page shows it | 7 and 8 s | |
| The outage, by the script and by the report | 12:08:26 to :51, and 12:08:28 to :52 | |
| Ballots by the crowd's record, the report and the list of who voted | 11,900 each, with the same totals | |

- The page said "Nobody is waiting in line" again and again in the first and the third crowd: [B2860](bugs/B2860.md).
- In the first crowd it showed nothing for 11 s, and no ballot arrived. The generator was cold too, so we do not know where those members were.
- With a frozen site, each operator's page took 37 s to load after her approval. `LaterClose` waits 10 s for every node, several times over. The extension was logged after 17 s. Those waits guard the close, so they stay, and the page now warns her.
- The servers' lines held 4,594 places when 2,271 members had no receipt, since one who waits long tries a second server.
- Starved replicas missed the 3 s in turn, so the page told her to ring one organisation after another.

Much of the crowd stood at the hosts' shared ports, which count nobody for a vote and only add to its quoted wait. The forecast threw that wait away.
The third crowd was played once more after that fix, with 3,400 members at about 2.2 times capacity. The page showed the line after 7 s, and both sites 6 s after the second froze.
It said "Nobody is waiting" only in the last 5 s of the backlog. Its longest wait was 19 s, where the crowd's was 29 s.
Its forecast for a newcomer went from 85 s to 6 min and back to 17 s within 12 s, since it multiplies by a growth that is measured over seconds.

It did not try ten organisations, a rehearsal, or a crowd that outlasts the deadline.

## The report's waits

Release 0.7.0's report gave "the longest waits", and the trial above found them wrong both ways: [B2960](bugs/B2960.md).

To see why, the desk's `ElectionWatch` and `History` watched `quorate drill --cold`, and each look was logged beside the drill's `history.jsonl`.
Seven authorities and four replicas shared two cores. One generator and the watch had two more. Members were at home, and pressed Cast as they came. Each cell is one run, in which every promise held.

| shape | before: the longest real wait | the report's | after: the longest real wait | the delay lasted | its estimate |
|---|---|---|---|---|---|
| A burst: 60 a second for 13 s | 34 s | 46 s | 27 s | 35 s | 28 s |
| A crowd: 150 a second for 12 s | 47 s | 52 s | 49 s | 56 s | 58 s |
| An outage: 8 a second, and four authorities frozen for 20 s | 37 s | 47 s | 35 s | 47 s | 52 s |
| A restart: 3 a second, and all authorities killed and started 12 s later | 55 s | **11 s** | 51 s | **43 s** | **31 s** |
| Both: 120 a second for 12 s, one authority killed, one frozen for 25 s, and the board for 15 s | 43 s | 60 s | 55 s | 56 s | 65 s |

The first guess was that the figure missed one part of a wait, and so was a lower bound. It was usually too high, since errors of both signs met in it:

| part | what the record showed | whether servers can know it |
|---|---|---|
| Time at a dead server | In the restart, the slowest member spent 36 s between tries. No server answered the desk, and the new ones quoted 0. The report listed the outage, and no wait for it | No, but the desk sees the outage |
| Her earlier tries | The slowest members had tried 4 to 7 nodes. When their waits ended, the figure was 6 s for 34 s in the burst, and 2 s for 37 s in the outage | No. Each sees only its own part |
| Slow authorities | With both faults, two servers still had lines when the middle one had none | Yes, but a liar looks the same |
| The first seconds | In the burst the figure was 1 s when members had waited 5 s at cold servers or in their own clients | Hardly |
| A forecast for a line that has just stalled | It is the line's length over its recent pace, up to 30 s. In the outage the forecast rose from 26 to 45 s within 2 s, where the real wait was 26 s | It is no wait at all |
| Time in the line, counted twice | [B2961](bugs/B2961.md). In the crowd, the greatest `longest_wait_ms` was 63 s for a real 47 s. It is now 39 s for 49 s | Yes |

The looks were a second apart and a span keeps its greatest, so little is lost between them. The trial's 18 s for 38 s was not played again. These runs have no shared port and no full queue in the kernel.

| option | |
|---|---|
| A member sends her wait with her ballot | It is the only true source. But it tells a server about her, and one member could put any figure in a signed report |
| Each server times its own members, for a lower bound | It is work for each ballot, and misses her home and her other tries. In the restart it could show 18 s at most |
| The worst server in place of the middle one | One liar could put an hour into the report. It showed 7 s in the restart, too |
| Call the figure a lower bound | Untrue in four shapes of five |
| **Tell delays, with their lengths and an estimate, and say that neither is a member's wait** | Chosen. It needs only the stored spans, so it also works on 0.7.0's histories |

An outage now counts as a wait of its own length. By itself that makes the first restart's 11 s into 34 s, and changes no other shape's estimate.
The restart's outage and its backlog were 5 s apart, while members sat out their gaps. So a break of up to the longest gap, 12 s, no longer ends a delay.
A delay's length covered the longest real wait in four shapes. In the restart it was 8 s short, since the new servers had almost no line while their last members finished.

## Not done

- A rehearsal is limited by the desk's own machine, so it cannot try the brief's 9,000 a second. It has been run at up to 120 a second.
- A small hosted vote is watched only while someone looks. Its report then says that the desk was not watching.
- A page learns of the new deadline at its next look at the hours, so its header can trail the notice by up to two minutes.
