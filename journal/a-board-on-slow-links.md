# A board on slow links

## The problem

A burst of casts stopped a board whose links were slow, and it did not recover ([B1430](bugs/B1430.md)).
We ran ten replicas and three authorities on five cores, in one network namespace. The kernel limited each replica's packets to its peers, with `tc`'s `htb` and a `bfifo` queue. Members waited at their review, and all pressed Cast within a second.

## The wrong guess

We blamed the batches, and first changed only how those travel. Each of the three workers that we looked at then sent ten ballots at most, and the links still stayed full for 152 s.

The rest was the sequencers'. Each sent every uncommitted certificate to every peer five times a second. Forty certificates make about 1 MB a second, which is twice the link. Votes queued behind those, further with every second.

## What was chosen

| rule | why |
|---|---|
| One envelope of repeats is under way to a peer at a time (`RepeatQueue`) | Delivery paces them, so they cannot outrun any link |
| Repeated certificates rest eight times as long as they took | They would otherwise keep a slow link busy |
| A worker has about a second's worth of ballots uncertified (`SendWindow`) | Its own batches then cannot bury the votes, and they do not all end together |
| Other ballots are given back after a second | A sealer posts a slow ballot elsewhere. If it stayed here too, it would be spread twice |
| A second verifier gets a digest. A batch whose ballots were logged another way is called back | Those bytes were of no use |
| A silence of up to 16 round trips is no fault | A cut loses every unfinished body |

We did not build two other options. A back-off by time needs a cap, so that an outage ends promptly, and any cap jams some link. A smaller queue for one-way messages drops new votes along with the repeats.

At first every answer to a lagging peer's status counted as a repeat. On a healthy board that took 245 envelopes a round, where `PeakTest` allows 230. Now only an answer to a peer that has got no further does.

## Figures

Each is one run, on a busy machine. First, 400 ballots of 25 KB at 4 Mbit/s, with a queue of 1 s. They need 91 MB.

| | receipts | MB | new dials |
|---|---|---|---|
| Before | none in 92 s | 455 | 382 |
| With the last four rules | none in 152 s | 755 | 18 |
| With all six | all in 44 s | 174 | 0 |

The first two rules were not measured alone. Those runs used BBR, and so did the last two of these. The others used CUBIC.

| ballots | Mbit/s | queue, s | all receipts in, s | MB |
|---|---|---|---|---|
| 400 of 25 KB | 4 | 1 | 45 | 168 |
| 400 of 25 KB | 4 | 0.05 | 41 | 175 |
| 400 of 25 KB | 4 | 5 | 41 | 164 |
| 100 of 25 KB | 1 | 1 | 69 | 82 |
| 3,000 of 3 KB, short of CPU | 10 | 1 | 68 | 145 |
| 1,000 of 3 KB | 2 | 1 | 49 | 93 |

So a full link carries two to four times the ballots' own bytes. We did not divide that among sealers' spare copies, consensus and TCP.

## After a crash of all replicas

Testers saw long waits when every replica was killed in a burst on slow links, and could not tell whether the board always came back. It did in every run, on four busy cores.

| replicas | links | ballots | runs | all receipts in |
|---|---|---|---|---|
| 4 | 2 Mbit/s | 400 | six power cuts in a row | 44 to 55 s from the burst. About 20 s of that was starting the processes |
| 10 | 1 Mbit/s, 100 ms apart | 300 | one with no crash | 40 to 50 s |
| | | | one kill | 80 to 90 s from when all listened again |

An independent check of the first row's 2,440 ballots found no broken promise. A tester's slowest run of ten replicas, on starved cores, took over 200 s.

In the runs of ten, members posted straight to replicas, and we counted what the replicas sent. With no crash, batches were 10 MB, where one copy of each ballot to each peer is 4.6 MB.
Consensus was about 24 MB, mostly blocks and batches' certificates, which are repeated while a round drags. After the kill, copying the unordered batches added 8 MB.
The links stay full until that ends.

## The fix for a crash

The whole-board simulator got thin links: each replica's uplink carries 1 Mbit/s, its connections take turns, and a message costs 150 bytes more than its body. Replicas are 100 ms apart.
Three sealers post 300 ballots of 1.7 KB within a second, and every replica loses power 3 s later. That showed the bug, and where the bytes went:

- **Chatter at a fixed rate took about half of every link.** Statuses and polls for stretches went to every peer ten times a second, and each status of a replica that lagged was answered with certificates.
- **The burst left as a batch for each ballot,** since the log was not growing and so the board seemed quiet. A certificate is 500 bytes, and goes to nine peers in gossip and again in each block.
- Blocks of 10 KB then took seconds to leave, so their rounds failed, and each next leader sent the same again.

Seconds from the board's return, for one seed each. The middle rows leave out one change.

| | first receipt | half | all 300 |
|---|---|---|---|
| Before | 11.5 | 50 | 173 |
| Without: what has arrived rests, and certificates go in small lots | 9.3 | 28 | 43 |
| Without: a status in a round that drags waits for the link | 5.2 | 31 | 54 |
| Without: polls for stretches slow down while no peer has one | 5.1 | 32 | 43 |
| Without: ballots gather behind four uncertified batches | 6.7 | 31 | 50 |
| Without that, and without a long beat in a stall | 5.6 | 30 | 53 |
| With all | 5.7 | 26 | 42 |

So no one change is needed, and differences of a few seconds may be the seed's. What matters is that the links are no longer full of chatter.
With members posting straight to replicas, the first receipt took 3.4 s and the last 29. With no crash all had theirs in 14 s.
These are simulated links, with no loss and no TCP. The runs on shaped links were not repeated.

**What is left.** Consensus still sends 30 MB in that run, against 7 MB of batches. A third of it is quorum certificates, which every replica passes to every other as it ends a round.
Restarted workers copy 5 MB of unordered batches, since they ask several holders at once. Smaller blocks after failed rounds were not built: on a fast board they would slow the recovery from every stall.

## A leader that is silent because it sends

That run still stopped for good now and then ([B2761](bugs/B2761.md)). We logged why each replica gave each round up, and caught a stop on links of 750 kbit/s.
After the last commit the block grew to 20 KB, which takes 1.9 s to reach nine peers. The time-out stood at 2.3 to 4.1 s, and would have been enough.
But of the next 1,137 votes to nullify, 968 were for a silent leader, 166 because others were silent or had given up, and 3 after a wait. Silence was capped at 800 ms, and a round that is skipped does not lengthen the time-out.

| option | verdict |
|---|---|
| Let silence last as long as the time-out | On paper: skipped rounds do not grow the time-out, so it can still stop. A grown time-out would also be waited out for a dead leader, as in [seed 20948](simulator.md) |
| One limit for all peers, from the longest silence of any | On paper: it learns in one round and not in `n`. But after an outage, those who return would make the board wait for those who stay dead |
| Smaller blocks after failed rounds | On paper: some link is too slow for any fixed limit |
| **Each peer gets twice the longest silence that it has come back from since the last commit** | Chosen. Each mistake doubles that peer's limit, so mistakes end. Rounds are then waited out, and the time-out grows. A dead peer never lengthens its limit, and a liar only its own |

Only the waits that end a round use it. The choice of a peer to fetch from does not.

In the quick simulator, ten replicas are 100 ms apart, and each block holds up its links for a fixed time. Seconds until one ballot is certified, for two seeds:

| a block takes | before | after |
|---|---|---|
| 0.5 s | 14 to 15 | 6.6 to 6.7 |
| 1 s | not in 300 | 10 |
| 2 s | not run | 19 |
| 4 s | not run | 30 |
| 10 s | not run | 102 to 106 |

**A wrong guess.** We blamed new keys and ballots for the runs of one seed differing. Two runs of one election differed too: the sealers' rota read the real wall clock, which the simulator had not replaced.
With that replaced, five elections gave the same rounds to the millisecond. The test's first receipt comes after 5.1 s, and its last after 36.8 s.

We also varied the seed, the election and the rota's clock. The stop was rarer there than in the suite, so these counts alone would prove little:

| links | stops before | stops after |
|---|---|---|
| 1 Mbit/s | 1 of 177 | 0 of 158. First receipts took 1.6 to 8.1 s, and the last 50.6 s at most |
| 750 kbit/s | 1 of 57 | 0 of 54 |

`FarBenchmark` gives the same figures before and after in every case, for one seed. 5,000 seeds of the quick simulator from 700,000,000 on all passed.
