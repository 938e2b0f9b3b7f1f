# The member under the new front door

[The specification](../docs/spec/member.md) has her rules. [The front door](front-door.md) and [the lights](lights.md) have the other two parts of the design.

## The problem

The member of 0.6.0 guessed at load from silence. Silence means both "busy" and "dead", so she had places, reserves, siblings, probes, parked sessions and a search, with over twenty time limits.
Each mended the last. In a collapse at Kestrel's peak a visit still tried 18 connections, and 2.2 million requests went straight to the replicas.

A prototype of 340 lines showed that one rule is enough once lights tell her of load: when all her tries are overdue, she starts one more. It had no helpers, blame, tickets, replicas or liars. This entry is about adding those without growing the old member again.

## How it is built

`voter.visit` has no clock, thread or socket. `Task` is the one rule. `SealTask` and `PostTask` say only what she awaits, and whom she asks next. A helper is a try like any other.

Three things run it:

- A played world for one member, with every lie of the lab, lying lights, and a site that withholds, freezes or replays them. It also writes the traces in `testdata/visits`.
- `quorate crowd SCENARIO --small`, with the product's line, seats and call. `NO_LIGHTS` takes the lights away. The old door's reports for five scenarios were the same to the byte after the simulator was split for this.
- The driver in `voter.casting`, for the terminal and the drills.

## What the prototype's rule lacked

| rule | why |
|---|---|
| Gaps between tries, after the first `t` | A refused connection is overdue at once, so seven dead servers made her spin. The old gaps stay, and outlast a reload |
| Only a node's *first* word ends other tries | If each step did, three liars could time their answers to end every honest try. They see her mask orders, so they know when |
| Only the lights on arrival decide her hello | Otherwise a site that fails at the peak sends every reader to the servers within 30 s |
| A signed deadline in `t` lights is believed | Fetching its proof would cost every visit after an extension a second handshake |
| A ticket even once she is sealed | She may change her answers after the deadline. Her open brings one, so it costs nothing |
| She stays at home in the last minute only for a proven wait in that minute's lights | Only then is an honest server sure to admit her late |
| The search for a node that takes her post | Replicas have no lights. It is quick and wide, since only members who were let in have ballots. Its small first request also replaces the old rule for slow uplinks |

## What the played world and the crowd found

Figures are from `--small`, seed 1, one run each. They are in virtual time, so the machine does not matter.

| found | cause | change, and its gain alone |
|---|---|---|
| She stayed at home for ever | The site served three liars' lights and one honest one. An authority with no light called her only if `t` lights did | It calls her unless `t` lights do not |
| A replayed overload cost her the deadline | Load was added after the cap near the deadline | The cap is on the sum |
| A liar held each step for a minute in a backlog | Its own line, or no light, was worth twice the whole proven wait | After its first word it has the proven line |
| `full-burst-10`: 2.15 connections a ballot, and 89% served in fair time | A full line still reported 13 s, so the call ran on and the overflow sat in the kernel | A full line reports 30 s: 1.17 connections, and 99.9% |
| `burst-3`: 1.20 connections a ballot | In the 2 s before lights show a crowd, each member who had cast made four tries | A second silent sealer waits for the lights: 1.09. In `full-burst-10`, 1.25 became 1.17 |
| A board stalled for ten minutes drew members to the replicas, with 101 connections each | She gave up a held post after 60 s. Her sealer then had no late post, so its light said that the board was well | An acked post runs on: at most 73 |
| The p99 after a 20 s stall, with few sockets, was 31 s | What she allowed for load never shrank, so she sat out her kernel's 31 s of resends while the line was empty | She is never allowed more than a newcomer and 2 s: under 30 s |
| Three sealers that hold posts cost 3.8 s | She started two tries though her sealer had acked, and each holder added a whole receipt's time | Two only after silence, and a half for each holder: under 3 s |
| Three sealers that hold commits outlasted a review of 5 s | Every step before Cast had 2 s | Only a first word has. The p99 fell from 543 ms to under 400 |

**The second silence has a price.** When three sites fail at once, the hasty member whose first two sealers are both dead waits for the lights. In `far-three-paused` the worst 5 s had a p99 of 2.8 s for the hasty, against 2.1 s without the rule. For all members it was 944 against 937 ms.
The old door gave 1.0 s and 817 ms there, since it hedges at once. A commit to a dead sealer costs 1.2 s, which is the other part of that gap.

| `burst-3`, 197,000 members | old door | new |
|---|---|---|
| Connections a ballot | 7.86 | 1.09 |
| Handshakes a ballot | 1.56 | 1.09 |
| Requests to replicas a ballot | 0.48 | 0 |
| Share of capacity in the backlog; in its worst 5 s | 93%; 79% | 99%; 94% |
| Served in fair time | 82% | 99.4% |

That run came before the last four changes in the first table.

## Leaving a failed sealer sooner

With the old member gone, the p99 of the worst 5 s was still over 1 s when sites froze. Three kinds of member made it: the hasty, those whose sealer missed its ack, and those whose post it held.

| rule | was | is | why it does not feed a crowd |
|---|---|---|---|
| A step after Cast | 1.2 s | Twice her sealer's slowest answer, from 0.3 to 1.2 s | A busy sealer was slow at her open too |
| The second silence | Counted her open before Cast | Counts only opens since Cast | One who casts as she comes still makes two tries |
| A missed ack | Two more posts | Three hellos, and one post. One post if the lights show her sealer out | The board gets one copy, and none if the ack was only late |
| A receipt | 1.5 times `board`, and 600 ms at least | 1.25 times, and 400 ms | `board` is already the slowest receipt of a second or two |

The first three were measured together, in the simulator, and with a third try for everyone. The figures are the p99 of the worst 5 s, in ms, for all and for the hasty.

| | before | after |
|---|---|---|
| `near-freezes-in-turn`, where all are hasty | 1,035 | 698 |
| `far-three-paused` | 1,171; 2,765 | 1,020; 1,453 |
| `far-freezes-in-turn` | 1,170; 2,103 | 1,197; 1,381 |

- **A third try for everyone failed.** A burst of ten times capacity then fell under 90% of the best rate in one 5 s. So only an open before Cast is left out of the count.
- **What was left in `far-freezes-in-turn` was held posts.** One member in 40 has a post in flight at a site as it stops, so those alone set the p99. That led to the fourth rule. With it, and the later changes to the lights, that scenario gives 1,000 ms and `far-three-paused` 970.
- **The same build on real processes,** on 32 quiet cores, one run each: `freezes-in-turn` gave 1,327 ms and a longest wait of 2.4 s, and `rough-evening` 1,211 ms and 2.5 s. The build before gave 3,346 ms and 5.2 s for the first, but its host was slower: its healthy median was 598 ms, against 162.
- In `freezes-in-turn` the slow members are those of a site that has just stopped. Their second open then lingers for that site's mask, for up to 500 ms, and the board is slow at the same moment. The member's own part is 180 ms.

Two changes were to the servers' lights:

- **Quiet means under a third of the cores.** On separate machines, servers at 1.75 of 4 cores called themselves quiet while their machines were 75% busy. So 864,000 of 2.15 million visits said hello.
- **A light's line includes how long opens linger,** past 1 s. In `GreedyLiarsDrillTest`'s workload, with twelve cold nodes on four busy cores, members made 388 opens, and with this 254. Counting only the wait for enough masks changed nothing.
  Neither got a receipt in its 12 s, where 0.6.0 got 21. Those are single runs, and the machine's load varied.

## What is weaker, or still open

- **With no lights, overload costs more than order.** She allows 3/5 of her wait, but 12 s at most, so that a dead server costs her no more than it did. A line of over 12 s then brings more tries. `full-burst-10` kept 84% of capacity, with 2.4 handshakes a ballot and nobody lost.
- With no lights, three silent sealers in a row cost 7 s after Cast. After a long outage each costs a gap, so [B1062](bugs/B1062.md) is mended only where there are lights. She calls a silent server's siblings only in her second round ([B2220](bugs/B2220.md)).
- Held in a proven line she has two requests out at most, as before. With no lights she has three, and up to 15 hellos more in a search, where she had ten in all.
- A page fetches its ticket when its tab is hidden. One that is closed or stopped without that, for the whole last minute of a peak, has none. She is let in late only by a server that had a line.
- With no lights, a reader learns of an early close only when she connects. The page says hello now and then for that.
- Three sealers that hold posts cost 1.9 s at the p99 in `lie-holds-posts`, where the old member took 696 ms, since she now asks them one at a time. In `sites-fail-no-review` the first 5 s cost 2.8 s, against 2.0 s.
- **A close in a backlog reaches the last member later:** after 57 s in `close-in-backlog`, where the old door took 18 s. Each member at home needs a handshake for the proof. Why it takes so long was not traced.
- A site that withholds all honest lights but one, in a backlog, gave three liars 49% of the members and not 43%. It could already change the page.
- On four starved cores with cold JVMs, a drill of 782 ballots had 3.0 connections a visit, against the old door's 2.2. The median wait was 1.6 s against 3.7 s, and the p99 9.5 s for both. Servers that are slow and have no line show no load in their lights. That was one run each, before the changes above.
