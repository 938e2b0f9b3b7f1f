# Machines of one core: eight times as many, and a thousand

## The questions

One machine of 32 cores can run 56 servers only while each is nearly idle. So it cannot say whether busy servers add up.

1. **Do eight times the servers and workers carry seven times the rate, with CPU for a ballot within 15%?** The smallest pair has 7 servers and 4 workers, and 56 and 32. With sequencers, counters and generators that is about 220 machines of one core (A).
2. A missed narrowly, with too few replicas to predict a thousand machines. **Does the pair add up with 10 replicas, fewer hedges and larger batches?** That takes about 310 machines (B).
3. In B one cell of servers after another was swamped by its own members' hedges. **Does it add up once a member's servers are spread** (C)?
4. Only if they add up: **do 1,000 such machines carry 30,000 a second while a site fails?** They did not add up, so this was not run.

## The runs

Both sizes ran at once, once each and cold, with 5 s of reading and no distance. Each server's load rose in the same way, until past its capacity; `workloads/eight-times.json` is C's larger one.
The larger had a shard for each counter. Every promise held. The *knee* is the rate of receipts from which each second's p99 stayed over 1 s for at least 10 s. CPU is in ms for a receipt, at about 55 ballots a second for each server.

| small, large | A | B | C |
|---|---|---|---|
| Commit | 4adc9c48 | e3f24ca0 | 1f0f2911, with spread servers |
| Workers | 4, 32 | 10, 80 | 10, 80 |
| Ballots | 68,242; 462,291 | 72,402; 525,805 | 82,713; 580,757 |
| Knee, about | 490; 3,300 | 650; 4,000 | 575; 3,900 |
| Its ratio | **6.7** | **6.2** | **6.8** |
| Receipts a second in the best 10 s | 590; 3,559 | 679; 4,510 | 679; 4,124 |
| Its ratio | 6.0 | 6.6 | 6.1 |
| Servers' CPU | 6.9, 7.2 | 6.6, 6.4 | 7.2, 7.8 |
| Workers' CPU | 2.6, 3.8 | 4.9, 8.4 | 6.3, 8.3 |
| The ratio of both together | **1.16** | **1.29** | **1.19** |
| The same with sequencers, counters and shards | 0.92 | 0.89 | 0.93 |
| Close to tally, the larger | 1.9 s | 1.7 s | 1.4 s |

Each column had other machines, and one machine can be half as fast as the next. So the columns' ratios do not differ by more than chance could explain.

## What bounds the miss

- **The limit is a cliff, and hedges make it.** At about 90% busy, a server's handshakes go from 1.1 for each receipt to over 3, and stay there. In B all seven servers of a cell went from 80 a second to 270 within 2 s, while most had been 65 to 90% busy.
  Receipts then fell by 37% in A, where the generators filled too, by 23% in B and by 16% in C.
- **The larger reaches it sooner.** Some of its servers were 95 to 99% busy while the median was 62%, and a member's server is fixed by her index. Its board was slower too. We did not find which of these sets off the hedges.
- **Workers and sequencers have a large fixed cost.** In A and B a batch held 5 ballots, and verifying was 6% of a worker. In B sequencers were about 85% busy at any rate, and ordering took 100 to 140 ms against the smaller's 25.
  C's longer beat made that 9 ballots, 78% and 70 ms.
- **A full machine of one core gives Java about 0.45 of it.** The tunnel takes 0.16 and the host 0.22.

## What a thousand would carry

This is worked out from B. At the knee a server seals 71 ballots a second, and a generator that plays 42 voters a second is about half busy.
So 30,000 a second would take 490 servers with one site down, before any slack, and about 500 generators, besides 150 machines for the board and the counters. A thousand in all might carry 20,000.

## What failed

- **Spreading her servers.** She has the same server's number at each authority, so her hedges stay within one cell. "Spread one server's members over all the servers of each other authority" gave her a different one at each.
  The larger's knee did not move, so it is reverted. Its formula was also less even than its own test asked. It is worth another try once hedges cannot triple the handshakes.
- **Resting a small generator's loop.** See [cheaper generators](cheaper-generators.md#what-failed).

## Starting many machines

Every host polled the first generator for the start, and every generator polled the first node for the manifest: 2,000 and 860 requests a second with a thousand, at a cold machine of one core. The start also needed all to answer within one second.
Both now go through other hosts, and each need be ready only once. That was worked out, and not seen to fail. It has run with 264 hosts.
