# Her budget, and whom she leaves

## The problem

Three targets pull against each other: at most 30 connections in ten minutes, an answer within a minute of a close with three authorities silent, and no long sleep while servers
are idle. One number, a longest gap of 29 s, served all three badly. Returns were outside the budget, so ten minutes cost up to 43 connections. On real processes the last answer came 72 to 101 s after a close.

Figures are from [the simulator](crowd-in-virtual-time.md), with `--small` and seed 1.

## The targets cannot all hold for ever

A member whom nobody has answered must try four nodes to be sure of a live one. An officer may close at any time, so she needs four tries in every minute, which is 40 in ten.
We had thought that volleys of four tries, with one long gap between them, would mend this. They cannot: at a given rate the worst wait is the time that four tries take, however they are
grouped, and volleys lengthen the mean sleep. We did not build them.

What can be chosen is when to spend. Most trouble is short, so she has a purse that she spends quickly at first. The bound is then its size plus ten minutes' refills, whatever she does.

| `close-three-silent`: 136,000 waiting, and three authorities pause a second before the close | last answer after it |
|---|---|
| Gaps up to 29 s, and no purse | 274 s |
| A purse of 9 that gains one in 29 s; gaps up to 15 s | 129 s |
| 14, and one in 38 s; gaps up to 15 s | 75 s |
| The same with gaps up to 12 s | 62 s |

We first chose 14, one in 40 s, and 12 s. The four live cores need about 34 s just to shake so many hands. The price is that after about two minutes with no answer she tries only once in 40 to 45 s,
so a close that falls later than that, with three silent, can take minutes to reach her: 376 s for the last member of `late-close-three-silent`. The last answer of `burst-3` also moved from 143 s to 178 s.

## What went wrong on the way

| fault | seen | now |
|---|---|---|
| A reload shuffled her order anew, so she could meet silent nodes any number of times | Most of the 274 s above | Her unanswered tries outlast a reload, and go last |
| A purse that gains one in exactly 40 s fell into step with reloads every 20 s, and each try was cut off | 78,813 never answered | Each refill is up to an eighth later, at random |
| Replicas' words were free, and a reload forgot them, so she gathered them again and again | 49 connections in ten minutes | Nothing is free, and their word of the close outlasts a reload |
| Probes doubled to 240 s, so after an outage of 300 s three liars could hold her for 675 s more | A scripted member | They stop at 60 s, since the purse now bounds them |

A review then found that the bound had been put before her vote. An empty purse could leave her asleep as voting ended, and kept a finished ballot from the replicas for up to 174 s.
So tries are now free in the last 40 s, and a ballot brings enough for `f + 1` replicas. Either can take her a few past 30. The page's reads of the board had also come out of the purse,
and those that it refused looked like silence. Charging one for a whole check then made a check that she could not afford look like good news, so those reads are outside the purse again.
A second review found that the last 40 s were the wrong ones for a member with no ticket, who needs one before the deadline.

A real burst of 14,000 a second on four authority cores, with a close while 388,000 waited, left 11 with no answer two minutes later. About 400 had slept through two gaps of 45 s with the servers idle.
We first suspected the lottery, but the servers had room by then. They were members who had asked every helper for a mask: leaving that sealer spent a try and made no connection. She now says hello to the next
at once. In the same run again, 26 were still waiting where 394 had been, and the last answer came after 108 s. A try that a replica answers with "not voted" still costs her a whole gap. In one burst at three times capacity about 8,000 of 330,000 members slept on while the servers were idle, probably for that reason.

Three of thirteen random schedules then left one to four members with no news of the close after two minutes, on a machine at a load of 200 to 300. The same kind had passed 22 times on a quieter one.
We read their histories so: two dead authorities cost two gaps of 45 s, and a ballot in doubt cost one for each replica's word. Those words are now free, and the purse is 13 with one in 35.4 s, which gives three tries in any two minutes.
Four tries would need one in 26 s. With 13 that is 36 connections in ten minutes, and with 9 a large close takes 129 s. We kept the bound of 30, so **three silent authorities can still delay the news past two minutes**.
On 14 nodes with 8 cores all 22 schedules then passed. With 4 cores two of those three still failed, with 2 and 3 members unanswered. Their boards took 45 s to log the close.
Her vote is not at stake then. If that matters more than the bound, change `PURSE_REFILL`.

The purse cannot see a connection that her device opens again because a sealer closed an idle one. With only 700 sockets a server, all taken in ten minutes with no quorum, that made it 33.

## Slow sealers

She has her ballot sealed at review, so after Cast she pays a sealer's delay once and not twice, and one that dies costs her only a post to a replica. We therefore did not build a watch on her sealer during the review.

She cannot tell a slow sealer from her own link or from load, but its peers can, by comparing it with each other. They name it in the notes for its own members, which needs no new format. An earlier try used the limit
for silence, 600 ms, and gained nothing. Nobody is named while there is a line, and she passes over at most `h` sealers, so neither load nor liars can keep her moving.

| three authorities and three replicas slow by | p99 from Cast, ms: at first | sealed at review | and named |
|---|---|---|---|
| nothing | 133 | 117 | 117 |
| 100 ms | 320 | 208 | 208 |
| 250 ms | 601 | 338 | 123 |
| 500 ms | 904 | | 118 |

A member who reviews for less time than a slow open takes gains only from the greeting.

## Liars that beat

A commit or a respond waits in no line, so beats now excuse it for one second and not five. Three such liars then fit inside a review of 5 s: the p99 went from 10.7 and 15.6 s to 119 and 126 ms.

Holding an open or a post still misses three times the healthy wait, and we think that it must.

- **An open.** A liar's line looks like an honest one, so she must see four lines before she believes any. To do that within her review, every member of an honest line would make four handshakes in her first
  5 s, just when handshakes are short. A first probe at 3 s already doubled an honest line's p99. Cutting the slack of a broken quote gains nothing, since a liar can quote a long wait. Only a proof of the line from other authorities would help.
- **A post.** It follows Cast, so nothing hides the wait. She would have to post to a replica within about 250 ms, which a healthy board's change of leader exceeds. Every such pause would then bring a handshake for each ballot.
